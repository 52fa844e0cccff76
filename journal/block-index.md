# Index the log with one immutable file per segment

## Problem

A node must find any of 2 billion blocks, and list what a frontier lacks, with a start-up time and memory that do not depend on
the history. [design-block-log.md](design-block-log.md) proposed one Pebble key per range.

## Options

Measured with `experiments/pebble-index` on an idle 32-core AMD EPYC VM. Pebble has default options and no write-ahead log. A
lookup checks a reference to a random old block: it finds, reads and hashes the range. "Cold" follows an eviction of the guest's
page cache; the host's cache is unknown. The dense rows are medians of three runs, the sparse rows single runs.

| Backlog | Index | CPU per range written | Bytes per range | Cold lookup p50 / p99 | Warm p50 / p99 |
|---|---|---|---|---|---|
| Dense, 0.87 million ranges | Pebble | 2.0 µs | 13 | 132 / 770 µs | 29 / 128 µs |
| | Per segment | see below | 25 | 123 / 337 µs | 14 / 108 µs |
| Sparse, 13 million ranges | Pebble | 4.2 µs | 12 | 212 / 920 µs | 26 / 103 µs |
| | Per segment | see below | 24 | 256 / 452 µs | 28 / 69 µs |

The per-segment index has no separate write cost to time: the writer's whole work, log write and journal encoding included, is
2.1 µs per range of 15 blocks, and Pebble would add its own to that. Its cost per range doubled with 15 times the keys, because of
compaction.

At 3,000 ranges/s either is affordable, and Pebble is half the size. Speed did not decide. These did:

- Pebble runs goroutines, so the seeded simulator would not reproduce, and it ends the process on some write errors.
- Immutable files can be hard-linked, backed up and rebuilt one at a time. A flipped bit in an LSM tree means rebuilding all of it.
- The checkpoint in each index makes start-up one read plus the tail.

## History independence

`storebench`, one dense backlog of 13 million blocks, 8 cores for both sides, no network, cold page cache, the same VM. Median
(range) of six runs. The large store has 2,023 segments and took 251 s to generate.

| Stored blocks | 20 million | 2 billion |
|---|---|---|
| Size | 0.99 GB | 69.3 GB |
| Bytes sent | 455.3 MB | 455.7 MB |
| Bytes read from disk | 635.5 MB | 638.9 MB |
| Catch-up | 1.94 s (1.86-2.00) | 1.96 s (1.80-2.02) |
| Opening the store, replaying over one full segment | 0.47 s (0.47-0.50) | 0.50 s (0.47-0.55) |
| Random block read, p99 | 0.40 ms (0.36-0.43) | 1.4 ms (1.2-1.5) |
| Peak resident memory, sender and receiver in one process | 152 MiB (144-156) | 140 MiB (138-149) |

Opening still lists the directory, 6,069 names at this size.

## Smaller choices

- **Scans select by index.** Reading sequentially from the first missing range is simpler, but one old missing range of a quiet
  creator would then cost a read of the whole history after it.
- **One hash ring for all creators.** A ring per creator needs a rule for growing it under skew and a global budget. A shared
  ring keeps the same 5.8 s for everyone. It costs a binary search: `Contains` takes 170-220 ns for random blocks of the last
  5 s, not the 20 ns first aimed at. At 10,000 calls/s that is 0.2% of a core.
- **Fork blocks are indexed one by one, on disk.** Searching branches in turn is linear in 50,000 forks, and a hash map in memory
  grows with one long fork. Fork entries cost 68 bytes per block, which only equivocators' blocks pay.
