# Finding the blocks that reference a block

## Problem

Verdicts, exports, the `references` filter and evidence reports all ask which blocks reference a given one. The answer must
not take longer as history grows, and a node that ingests 45,000 blocks/s on one core has little CPU to spare.

## Options

| Option | Outcome |
|---|---|
| Scan the log from the proposal onward | No cost at ingest, but an audit of a day-old proposal reads 3.9 billion blocks (calculated). Rejected |
| Index in the gate, as blocks commit | Adds work and a second file to the path that visibility depends on. Rejected without a measurement |
| Follow the durable log into Pebble | Written first, never measured. It would have been the only Pebble database in the binary, and Pebble's logger must end the process on some write errors. An index that can be rebuilt should not be able to stop a node |
| **Follow the durable log into sorted files** | Fixed-size checksummed entries, merged eight at a time. Any damage means a rebuild from the log |

A query first indexes the rest of the log, so it is never stale. The background work runs in steps of 256 KiB and pauses four times as
long as it worked.

## Figures

`go test ./internal/graph/feed -bench IndexPeakLog` indexes 300 creators with a reference in every tenth block, on a busy shared VM:
440 and 478 ns per block in two runs, without merges. That is about 2% of a core at peak, and 7.6 bytes of disk per block.
Over half of the time goes to hashing each range again. An entry needs its source's hash only after a fork, so a scanner that
reported each range's branch would save that.

`lace verdicts` took 20 ms with 50,000 later blocks and 13 ms with 500,000, process start included.

## Packed pages

Entries of 76 bytes took a node to 69.6 bytes per block, past the goal of 64. Files now consist of 4 KiB pages of varints with one checksum each, and an entry
omits its source's hash unless the source is on a fork branch: 17 bytes per entry. A query reads the hash from the store instead. Which branch is the main one is local to a store, so
the checkpoint names each creator's last such source, and the index is rebuilt if the store disagrees. The cost of indexing did not change measurably: 160, 223 and 253 ns per
block against 171, 175 and 224 on a busy VM.

## Witnesses need no index

At peak a block enters every chain within seconds, so the witness count scans forward from the block and stops once all
members contain it. A member that is down prevents that stop. The scan therefore ends after 256 MiB and says so.

## When every block has a tag

The figures above have a reference in every tenth block. Real traffic has a tag in every block, and the index then diverged. One merge ran at a
time, so 2.7 small files a second piled up beside a large one. The next merge took them all and scanned every file for each entry: 303,000
entries/s with 64 files, and 6,500 with 1,600, while 45,000 arrived. Each lookup read a page of every file, 26 ms with 1,600.

| Change | Effect |
|---|---|
| A heap, at most 64 files per merge, and a decoder without `binenc` | A backlog of 1,600 files takes at most three rewrites per entry |
| Merges are resumable jobs on one goroutine. Only the smallest advances, and a new one must be a quarter of its size | Small files never wait for a large merge, and one pause bounds all of them |
| Under overload, merges keep a twentieth of a core | Before, they paused for a second after each 2,048 entries, while queries kept adding files |
| A caller that waits for a flush also does eight steps of merges | A rebuild cannot outrun the merges |
| A summary beside each file: a static B-tree whose leaves have the fences and a Bloom filter of 16 pages | An absent key reads 0.1 pages in all 15 files, instead of 15. Opening a file reads one page |
| The memtable is a hash table of 65,536 entries, flushed outside the queries' mutex | A query no longer scans it, or waits for an fsync |

`BenchmarkSyntheticIndex`, one run on a busy VM, in memory. The changes were not timed apart.

| Entries | Files | All flushes and merges, ns per entry | Lookup of an old key, µs |
|---|---|---|---|
| 9.8 million | 10 | 476 | 11 |
| 98 million | 16 | 633 | 32 |

That is 0.03 core at the peak. I had estimated 300 ns; the sort and the cache misses of the flush alone take about 200.

**The format did not change.** Summaries are files of their own, which the checkpoint does not name. The previous release deletes them as strays, and
this one rebuilds a missing or corrupt one from its file, so they need no fsync and no finalized upgrade. A source's creator repeats the first half of
a tag's key; omitting it would save 8 of 23 bytes per entry, and needs a new format.

| Rejected | Why |
|---|---|
| One flat Bloom filter per file | Building that of 500 million entries takes 640 MB of random writes. Filters by key range are written in order, and only the used ones are cached |
| All fences in memory | 8 kB per million entries, read at each start |
| A random first cache slot for each summary | The roots of two files collided, and absent keys read 1.5 pages. Consecutive slots gave 0.13 |

A replaced node was ready before its index, since the tracker's first step counted `ErrBehind` as an ordinary failure. It now repeats that step at
once, also under overload, unless the disk is full.

In the first 30-minute run of `decision-peak.json`, the merge into 268 million entries began at minute 26. It wrote 360,000 entries/s, and the busiest
node went from 0.58 to 0.64 core. A merge of over 16 million entries now writes three for each flushed one while the node is busy. A fixed rate would
have been simpler, but every large level needs the rate of the flushes, so three levels would have outrun it. The price is that a restart discards more work.

## Witnesses among late members

The search stopped early only if every remaining member's head preceded its position. One member that was admitted later, or had been away, therefore
made each search for an older block read 256 MiB and end as truncated. Only a block of a member that is not yet a witness can change the result. So
after 64 KiB without one, the search bisects those members' chains for their next block and continues there.
