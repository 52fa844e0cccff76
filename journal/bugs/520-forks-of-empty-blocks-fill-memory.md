# 520: one forker's empty blocks took 1 GiB at each node

- **Found by** the models that develop the project, while they looked for the cause of [bug 455](455-empty-ancestors-pin-memory.md) elsewhere, and then shown on real processes.
- **How it showed.** A member gave two siblings different chains of 2.8 million empty blocks, as one pack of 4 MB each. All three nodes peaked at 998 MiB and stayed at 604, and honest blocks were 13.5 s late.
- **Cause.** A pack was stored, and passed on, as one group. The store indexes a fork block by hash, with about 300 bytes, and can end a segment only between groups.
  The limit on unsynced bytes did not count those entries either.
- **Fix.** A pack that a node builds, and a batch of a walk, end at the 127,100 blocks that fill a group with records. A peer's larger pack is divided by a walk. `UnsyncedBytes` counts the index entries.
  Blocks with records never reach the limit, and one group or cycle may still exceed it, so nothing is refused.
- **Test.** replica `TestPeersPackOfMinimalBlocksIsStoredInBoundedGroups`, pack `TestPackHoldsNoMoreBlocksThanAGroupOfRecords`, ancestry `TestLongForkOfMinimalBlocksIsStoredInAsManyBatchesAsOneOfRecords`, blockstore `TestUnsyncedBytesCoverTheIndexEntriesOfForks`.
  With the siblings paused in turn, so that both whole chains are stored, the nodes now peak at 430 MiB while they store them and then hold about 200, against 986 and 606.
- **Cost.** The ingest waits for an fsync after about 450,000 unsynced fork blocks. What remains is [bug 521](521-cycle-of-empty-forks.md).
