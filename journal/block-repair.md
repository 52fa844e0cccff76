# Keep a second copy of each range's signature, and repair in place

## Problem

A flipped bit in the log must not cost the records after it, and a neighbor must be able to supply the lost one. Three things
make that hard.

1. A corrupt record does not say whose blocks it held. If it was a creator's head, no later record says so either.
2. After a power loss, unsynced pages persist in any order. A hole before intact records may be a torn write or corruption.
3. The neighbor may have received the blocks by catch-up, merged into a longer range. Its signature is on a later block.

## Options

| Option | Why not |
|---|---|
| End the log at the first bad record | One bit discards up to the whole history |
| Infer the lost range from gaps and dangling pointers | Finds nothing for an unreferenced head, and is ambiguous with several holes or forks |
| Store the neighbor's range beside the log | Its later blocks point to later groups. A scan would have to merge all groups up to them, and for a quiet creator that exceeds `max_group_bytes` without bound |
| Correct single bits from each record's CRC | Does nothing for a lost sector |
| **A journal of descriptors, with the last hash and the signature** | Chosen |

The third option was the plan until its group size was worked out. The only part of a record that a neighbor cannot supply is the
signature. With a second copy of that, the record is rewritten byte for byte, and no reader needs to know about repairs.

Writing each descriptor only after its record's fsync solves the second problem with the same file. Syncing the journal with every
batch would double the fsync calls, so it is synced every 256 KiB. The price is that a power loss and a corruption of one of the
last records, together, look like a torn write.

## Cost

A descriptor takes about 130 bytes per range. Peak traffic with references takes 62.0 bytes per block against a limit of 64, where
about 53 would do without the journal. A history of one block per range takes 398 instead of about 270. To make room, index entries
hold no hash, so checking an old block reads and hashes its range.

With 8 random flips in a store of 100 ranges, one record and its own descriptor are both hit in several percent of runs
(calculated). Descriptors are short enough for their CRC to locate one flipped bit, so that case is repaired too.

## Found later

The simulator found two gaps. A store that failed during a scrub went unnoticed on an idle node, because only writes reported the
failure. And a range that a dishonest creator gave to one node alone can never be repaired, which blocked that node's recovery
for good; the node now abandons such a range.

## Preallocation

`experiments/preallocation` writes 23.5 kB and calls fdatasync every 10 ms, on ext4 on an idle VM. Median (range) of three runs.

| File | p50 | p99 | CPU per batch |
|---|---|---|---|
| Grows with each write | 527 µs (527-632) | 922 µs (819-953) | 567 µs (551-689) |
| `fallocate`, size kept | 595 µs (570-609) | 910 µs (882-913) | 641 µs (560-645) |
| `fallocate`, size extended | 535 µs (497-580) | 906 µs (809-1,110) | 593 µs (587-652) |
| Filled with zeros first | 452 µs (386-453) | 697 µs (646-737) | 559 µs (504-565) |

`fallocate` gains nothing. Zero-filling saves 0.1-0.2 ms of a visibility of over 100 ms, and writes every byte twice. It was
adopted later; see [shared-disk.md](shared-disk.md).
