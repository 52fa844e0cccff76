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
