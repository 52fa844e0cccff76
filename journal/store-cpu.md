# The CPU time of the store and its index

## Problem

On one-core VMs at 45,000 blocks/s, a node took 0.34 core, against a target of 0.21. Profiles of nine nodes gave 0.09 of that to storage.
Caches are cold at each 20 ms tick, and a miss takes about 0.5 µs there, so warm benchmarks had hidden most of it.

## Roofline

Calculated for 3,750 ranges/s with 3.5 pointers each, 50 fsyncs/s and 2.5 MB/s, in cores:

| Work | Measured on the VMs | Floor | Which is |
|---|---|---|---|
| Pointer checks | 0.017 | 0.007 | One miss per pointer |
| Head and credential | 0.010 | 0.004 | Two misses per range |
| Append | 0.010 | 0.006 | A checksum, two copies and two misses |
| Write to the page cache | 0.020 | 0.003 | A copy into pages that the host already backs |
| fsync and journal | 0.014 | 0.009 | 170 µs per fsync |
| Reference index | 0.023 | 0.004 | One pass over the log, and 0.4 µs per entry |
| **Sum** | **0.094** | **0.033** | |

## Result

Three real nodes beside simulated members, `peak-300.json` without faults, three alternating runs on a machine with a load average
above 60. Milliseconds of CPU per second and node. The test machine takes no faults in its host, so it cannot show the gain of eviction.

| | Before | After |
|---|---|---|
| Pointer checks | 17, 21, 16 | 9, 11, 8 |
| Head and credential | 12, 13, 11 | 9, 6, 10 |
| Append | 12, 15, 10 | 15, 11, 14 |
| Write | 5, 9, 7 | 6, 6, 7 |
| fsync and journal | 12, 15, 16 | 14, 11, 13 |
| Reference index, without merges | 24, 21, 21 | 7, 7, 5 |
| **Sum** | **82, 94, 81** | **60, 52, 57** |

What remains are single cache misses of 1 or 2 ms each, and the fsync.

## Lookups

`BenchmarkTickWithColdCaches`, in µs per range. The variants of a series ran at the same time on separate cores.

| Series | Change | Lookups | Append |
|---|---|---|---|
| 1 | Start: map, chain, branch, segment row, binary search, ring | 6.1, 5.7, 7.0 | 1.9, 1.7, 2.1 |
| 1 | Hashes by creator and sequence; the main branch and its key inside the chain | 4.2, 4.7, 4.7 | 2.5, 2.7, 2.7 |
| 1 | Chunks as slices | 3.0, 4.2, 4.6 | 2.0, 2.2, 2.4 |
| 2 | The same | 4.0, 4.6, 5.0 | 2.2, 2.4, 2.5 |
| 2 | Pointers in batches of 16, whose misses overlap | 3.3, 3.6, 3.5 | 2.9, 3.0, 2.9 |
| 3 | Rejected: huge pages for the whole heap | 3.4, 3.2, 4.4 against 3.9, 4.5, 4.6 | 1.9, 2.0, 2.6 against 2.1, 2.3, 2.4 |

The first version gained nothing in a whole node. Go checks a pointer to an array for nil by loading from it, which added a miss to each
lookup and each append. Append is still dearer than before: it writes to one chunk per creator, where the shared ring was sequential.
Huge pages gained about 15%, but need `madvise` on memory that the runtime owns.

**The ring's size** followed this node's clock: 6 s of stored blocks. A node that takes 200,000 of 450,000 blocks/s then keeps 2.7 s of
the creators' time, and misses references that are 3 s old just when it can least afford to. A catch-up needed a second rule for the
opposite error. Now each miss near the ring's end adds 1,024 hashes, and the excess over 8 MiB decays in 8 s. That change dropped the cap of
24 MiB during a backlog, and its test. Misses can grow the ring there too, so both came back, until [the cap lowered the ceiling](catch-up-modes.md).

At 250,000 blocks/s with 35% references, on oversubscribed cores, the old node spent 24% of its CPU time on rehashing in one of two runs,
and took 277 MiB. The new one spent 1 to 2% in three runs, and took 168 to 214 MiB. Other changes to overload came between the two.
A catch-up of 4 million blocks (`lacebench store measure`) is no slower: 2.9, 3.4 and 2.9 CPU seconds against 3.2 each when dense, and
2.5, 2.3 and 2.8 against 2.9, 2.7 and 2.8 when deep.

## The reference index

`BenchmarkIndexPeakLog`, in ns per block:

| Change | Time | Allocations |
|---|---|---|
| Start | 454, 481, 426 | 151,500 |
| No hashes except on forks and at checkpoints; a counting pass before the sort; larger files within a backlog | 124, 102, 121 | 880 |
| Keys of 16 bytes, and pending entries without a hash | 96, 108, 92 | 880 |

It also follows the log every 400 ms instead of 100, so a query may first index 1 MB. Groups are ordered by sequence, so a watch no
longer builds a map of every hash of a merged group. `WatchFrontier` took 0.001 core, and was left alone.

## Writing

`experiments/page-recycling` writes 52 kB and calls fdatasync every 20 ms, on ext4 without a journal. One run, all modes at once:

| Mode | p50, µs | p99, µs | CPU per batch, µs |
|---|---|---|---|
| The file grows | 1,307 | 4,525 | 880 |
| With eviction | 1,241 | 4,640 | 865 |
| `O_DIRECT` | 976 | 6,104 | 724 |
| 512 KiB of zeros ahead | 823 | 4,203 | 704 |
| **Zeros and eviction** | 752 | 4,385 | 769 |
| Zeros and `O_DIRECT` | 836 | 4,338 | 653 |

Zeros already followed writes below 32 KiB, which a tick at peak exceeds. They now follow writes below 128 KiB, so the log is written
twice up to about 6 MB/s. `O_DIRECT` gains little more, and would need a cache of its own for every reader.

**Eviction** is for the VMs, where nearly all of the write's time is the first touch of a page. That ends once the page cache fills the
guest's memory, unless the host reclaims it. [An earlier entry](catch-up-pipeline.md#the-page-cache) rejected evicting live traffic,
because old references would then wait for the disk on the event loop. So it stops while more than 16 reads per 512 KiB go to older
data, and for ten minutes while a neighbor is away. `fincore` shows about 40 MiB of the log cached instead of all of it. A neighbor that
has not been linked since this node started does not count as away, and is served from the disk.

Writing the journal less often would save 0.002 core, and was rejected: after a killed process it would no longer name the last records.

## Merging

`peak-300.json` stores 55 bytes per block, and is never merged. With a reference in 35% of the blocks it is about 70 (calculated), so
every segment was merged, by all nodes at about the same time. From half the peak rate on, merging now waits for up to four hours. That
moves the work to a quieter hour; a peak that lasts longer pays for it in full, and until then such traffic exceeds 64 bytes per block.

## Not solved

- **A sparse catch-up** takes 3.4 CPU seconds for 1.5 million blocks, against 1.3 for a dense one. The sender reads 266 bytes per block
  instead of 49, and the receiver rebuilds two pointers per block and hashes them. No function but SHA-256 has more than 7% of the profile.
- **Forks** take 620 bytes each in memory. Beside 500,000, `BenchmarkOpenBesideForks` took 4.7 s and allocated 2.4 GB; without copying
  each manifest's spans, 2.9 s and 1.0 GB. A bound needs the table of branches on disk.
