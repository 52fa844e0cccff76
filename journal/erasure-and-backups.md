# Erasure and backups

**Problem.** A backup judged content by its bytes, so a zeroed record passed for erased, and a lost overwrite was copied.
The disk kept such bytes until the next scrub, 10 minutes later.

**Chosen.** A backup follows the block slots: it verifies available content, and writes zeros for everything else. Every
20 s a node reads back its new overwrites and the latest 1,024; the checkpoint carries that list across a restart.

**Rejected.** A scrub every minute does not scale. Evicting pages before the read was written first, and replaced by
`O_DIRECT`, because eviction is only advice and also drops neighboring records.

**The seeds.** 100288, 103613, 104051 and 105089 no longer reach the fault at `840a2f4`. At `8dc9829` all four fail, and
with this change applied to that commit all four pass.

**Still open.** The scrub does not cover a retry's void copy, so only the read-back finds a lost overwrite of one.

**The entry cache.** One of 3,600 simulator seeds read erased content. A stale sector had reverted the record's slot, and the log's
cache of recent entries still held the bytes, so no checksum failed. Reads now bypass a cached entry once the file is overwritten.
