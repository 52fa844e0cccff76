# Run 90 nodes on one disk

## Problem

`peak-30.json` failed on a busy machine, with a visibility p99 of 347 ms and an acknowledgement p99 of 56 ms. The guess was that
each fsync of a growing block log forces a commit of the ext4 journal.

## Measurements

A dedicated 32-core VM, three alternating rounds, all shown. In the first, its host withheld 3 to 4 cores.

| Code | Visibility p99, limit 300 ms | Acknowledgement p99, limit 20 ms | Passed |
|---|---|---|---|
| Commit f66e98d | 336, 287, 282 | 56, 28, 27 | 0 of 3 |
| Commit 0c888cf | 311, 292, 293 | 31, 16, 19 | 2 of 3 |
| The same without zeros after the log, 14 s instead of 40 | 308, 308, 292 | 30, 36, 15 | 1 of 3 |

The guess was wrong: this file system has no journal. The disk took about 44,000 writes and 200 MB per second, and the results
follow the CPU time that the host withheld.

## Decision

A small write that extends the block log also writes 256 KiB of zeros, so the following fsyncs change no file size. In this workload
the gain is within the noise, and the improvement over f66e98d comes from other changes. It stays because the
[microbenchmark](block-repair.md#preallocation) shows an fsync p99 of 0.70 ms against 0.92. It writes live traffic twice; catch-up's
large writes are exempt. It was [later doubled](store-cpu.md#writing), because a tick at peak counted as large.

## Fewer fsyncs when commits are slow

The [batching of the slower follower's entries](slow-nodes.md) saves a fifth of all fsyncs here, but it was tied to CPU load, which 32 cores do not have. Acknowledgement p99 in ms, in
alternating 20 s runs beside other work:

| Batching also when commits take | Runs |
|---|---|
| Never | 35, 25, 21, 33 |
| 2 ms | 17, 20, 17, 18, 23 |
| **4 ms** | 41, 17, 21 |

2 ms looks better here, but ordinary network disks take that long, and separate disks gain from racing three fsyncs for two acknowledgements. So the limit is 4 ms.

## The host decides the verdict

Acknowledgement p99 in ms, in alternating runs; the limit is 20.

| Machine | `9020c7f` | `4297401` or `673afde` |
|---|---|---|
| A VM whose host withheld up to 4 cores | 46, 30, 13 | 55, 39, 17 |
| A quiet VM | 16, 13, 14, 13, 13 | 23 (the only run with over 3 s of steal), 15, 13, 15, 13 |
| The shared VM | 20, 32, 29 | 30, 31, 56, 31, 63, 19 |

The newer code looked worse on the loaded machines, and [back-to-back fsyncs](slow-nodes.md#what-the-slowest-node-is-doing) were the suspect. Without them the quiet VM gave
15, 16, 14, 27 and 17 ms, so they stayed. A small regression under contention is not ruled out.

## Bursts of zeros

On tmpfs the acknowledgement p99 is 7 ms, against 21 on the disk, whose single queue takes 12,000 fsyncs per second. Samples every 25 ms showed 3 MB of writes, and 45 to 60 MB
in bursts: all 90 block logs have the same length, so they took their step of 512 KiB together. The step is now 16 writes' worth, as in the own log.
That removed those bursts, and left a smaller one, probably from the journals' syncs. **No gain in the p99 was shown**: 19, 31 and 17 ms with ten writes' worth, against 14 and 23, in 14 s runs that
include the start-up. A journal sync every 64 KiB gave 26 to 63 ms against 30 to 55, on a contended host.

## The graph's fsyncs give way

`latency-20.json` still missed its acknowledgement p99 (14 to 17 ms against 10), and `peak-30.json` had begun to. **Both now pass while the host withholds up to about one core, and failed
at 2.5 and more.**

### Counted

[trace_kernel.py](experiments/shared-disk/trace_kernel.py) on `latency-20.json`, 1.5 s each, for all 60 nodes and 3,000 appends per second. The second column had one graph fsync in four ticks, staggered journals
and a host that withheld 5.8 cores, against 1.6. In both, and in the second row of the options, the switches made all logs grow at the same sizes, which is slightly worse than the product.

| Per second; duration p50 / p99 in ms | Before | After | Needed |
|---|---|---|---|
| fsyncs of the own logs, 1.8 per append | 5,378; 1.8 / 9.6 | 5,621; 1.2 / 5.2 | Yes. The third node's are with the heartbeat, and no append waits for them |
| Of the graphs' logs | 7,403; 1.9 / 13.6 | 2,880; 1.4 / 6.0 | One before each exposure, at any rate |
| Of the graphs' journals | 40; **10** / 29 | 47; 2.2 / 6.9 | Yes, at any time |
| Of the stored states | 80 | 80 | Not examined |
| Writes of data, and those of 64 KiB or more | 12,575; 350 | 8,303; 347 | |
| Writes of inode blocks | 10,982 | 7,549 | No; see below |
| Flushes, which the kernel merges | 1,954 | 2,969 | |
| Commits of a file system journal | 0 | 0 | This ext4 has none |

An fsync is three requests in a row, and each waits in the disk's one queue. On an idle disk it takes 0.35 ms.

### Options

Separate runs differ by more than any change, since the host withheld 0.05 to 7 cores. So [variants](experiments/shared-disk/switches.patch) alternate within a run, every 470 or 730 ms. Compare only within a cell.
Acknowledgement p50 / p99, and visibility p99 where it matters, in ms.

| Change | Without; with | Verdict |
|---|---|---|
| One graph fsync per 20 ms instead of 9, each node by its own timer | 5.1 / 16.9, 132; 3.1 / 12.7, 129 | The disk is the cause |
| **Siblings sync in the same ticks**: every second, third, fourth | 3.8, with a stall; 3.0 / 22, 126; 2.6 / 9.6, 121; 2.5 / 9.1, 127 | Taken. The wait for the second holder and the watch fell from 3.3 to 1.5 ms, since a node gets one change and not several |
| Every second tick against every third, on a quiet host | 2.9 / 8.9, 119; 2.6 / 7.3, 122 | So the number follows the disk |
| **Staggered journal syncs** | 2.5 / 7.1; 2.5 / 6.5 | Taken. All nodes store the same ranges, so 15 MB left at once and held the disk for 10 ms |
| Staggered zeros too | 2.5 / 6.5; 2.5 / 7.6 | No gain |
| **The benchmark's own collector** runs 2 times instead of 12 (separate runs, equal hosts) | 2.8 / 9.1; 2.9 / 7.7 | Taken, as on many machines. **This is a gain of the measurement, not of the node** |
| io_uring, whose workers are bound to no core | 5.4 / 28; 5.8 / 21. In `peak-30` 5.4 / 33; 11.3 / 38 | Rejected |
| A blocking call that hands its P over at once | 5.4 / 28; 5.8 / 25 | Rejected |
| No inode write: `sync_file_range`, then the flush through a clean file | 5.4 / 28; 4.5 / 18. With few graph fsyncs 4.3 / 14.7; 4.7 / 17.3 | Rejected. Only ext4 without a journal writes the inode for a timestamp, and no interface promises that flush |
| `statx` in place of `fstat`, which forces a fresh timestamp | As many inode writes | Rejected |
| Both followers get each entry at once | 2.3 / 5.4; 2.4 / 5.9 | Rejected |
| No spacing of rounds; no `sched_yield` | 2.6 / 7.3; 2.6 / 7.1. 2.3 / 5.4; 2.5 / 6.5 | Rejected |
| A publication in every tick | 2.6 / 7.3, 121.5; 2.7 / 10.8, 120.7 | Rejected: a core more for 1 ms |

The interval is 13 times the part of an fsync that exceeds the disk's minimum, at least four fsyncs, and at most 20 ms. A disk that is merely distant thus keeps one fsync per tick. Siblings take the longest of their
intervals, which `Pace` carries, and sync when the tick's number is a multiple of it. With 20 times it mostly chose every fourth tick, and visibility's p99 was 127 ms.

### Figures

Alternately, the unchanged workloads with their whole audits.

| Cores withheld: visibility p99, acknowledgement p99 | `1df5a969` | `56e5047a` |
|---|---|---|
| `latency-20` (130, 10) | 6.3: **153, 28**; 6.3: **159, 29**; 1.9: 129, **16** | 2.5: 129, **11.8**; 7.2: **162, 28**; 0.1: 119, 7.2 |
| `peak-30` (300, 20) | 2.5: 279, **55** | 0.5: 162, 18.1; 2.8: 257, **44**; 0.7: 167, 16.3 |

Five earlier runs of `latency-20.json` with the switches, two shortened and three mostly at a fixed every third tick, all passed: at 0.05 to 1.3 cores withheld, with 121 to 127 and 5.8 to 9.9 ms.

### What stands in the way

- **The host.** With 5.8 cores withheld, a request to the disk took 0.34 ms on average although there were a third fewer, and the load generator alone was 3.4 ms late at p99. No variant passed there.
- **The margin of visibility is 11 ms on a quiet host, and 1 at 2.5 cores.** The slowest 5% of the blocks take 79 ms on four links, 11 waiting for the next node's tick, 7 for the publication, 8 to 13 for the fsync, 5 in
  verification and sending, 3 for the acknowledgement and 2 for the second holder. The three large ones shrink only with more ticks or fsyncs, which the acknowledgement pays for.

### Wrong guesses

- That the disk takes only 12,000 fsyncs per second. Sixty processes that did nothing else made 52,000 with a p99 of 2.4 ms, on the shared VM. The rate is no limit, but each fsync's wait grows with it.
- That AIO's worker, which is bound to the submitting core, waits behind other nodes. It started after 0.02 ms on average, and 0.26 at p99.
- That fewer fsyncs must cost visibility. A block had waited for the last of three unrelated phases, and then for the watch's interval.
