# Raise the ceiling, and keep the rate beyond it

## Problem

450,000 blocks/s had failed in every run, and one node had once been 133 s behind at 45,000. The first profiled run passed, at 0.69
core. The limit was therefore not the cost per block but what happened after a delay, which the benchmark could not show: its peers served no
packs and never held a range back. They now do both, and `--burst-rate` provokes the delay.

Unless stated, figures are single runs of `lacebench relay` on a shared 32-core VM, where the time of one hash varies by 2x.

## Roofline

| Work at 450,000 blocks/s | Unit cost | Cores |
|---|---|---|
| One hash per block, two SHA-256 compressions in a chain | 0.13 µs | 0.06 |
| 3,500 signatures/s in batches | 17 µs | 0.06 |
| 51,000 pointers/s, each a cache miss or two | 0.3 µs, estimated | 0.02 |
| TLS, copies and disk writes of about 60 MB/s | 1 GB/s, estimated | 0.06 |
| Steps, packets, fsync and own appends, from the profile at 45,000 | | 0.25 |
| Sum | | 0.45 |

The leader took 0.61 after the first change below: hashing and parsing 0.12, signatures 0.09, pointers 0.07, the reference index 0.07.

## Changes

| Change | Cause | Gain |
|---|---|---|
| The reference index and watches take hashes from the ring | Every range was hashed twice | Index 0.14 to 0.07 core; leader 0.69 to 0.61 |
| Every 16th hash of a range that missed the ring is cached | A reference past the ring hashed a whole range. A node that is behind misses more, so it slowed down further, to 130,000 blocks/s | After 10 s at 1.5 million blocks/s: from a lag that still grew 19 s later, to recovery in 15 s |
| The live gap follows the mesh's rate; repairs wait for unread messages; ranges after a gap are not hashed; packs do not shrink the ring | 32,768 blocks are 73 ms at this rate. A short delay started repairs and fetches, and the node received every block two to five times | After 1 s at 900,000 on top of 450,000, three runs side by side on tmpfs: exposure p99 from 4,924, 8,933 and 4,163 ms to 320, 378 and 421. The four were measured only together. Later only a sibling's unread messages counted, because a peer can cause a backlog at will |
| Tips may advance at twice the mesh's rate | At a fixed 90,000 blocks/s they would fall behind for good | Not measurable here, since the simulated members choose their own tips |
| A signature batch adds up the terms of each key | The library multiplies a key once per signature | With one signature per block, 16.8 to 11.9 µs per signature. None with ranges, whose keys differ |

The second and third are feedback loops that keep a node behind once it is. Whether they caused the 133 s cannot be established after the fact; the peers of
that run kept only 10 s of blocks and served no packs.

## Result

[experiments/load-series](experiments/load-series/run.sh) at commit 0722ad2: 6 s of warm-up and 12 s measured, the organization appending its 1/300 of the load,
on a disk that other jobs shared ([results](experiments/load-series/results-0722ad2.jsonl)). Median (worst). From 600,000 on the lag grows for as long as the run lasts.

| Blocks/s | Runs | Exposure p50, ms | p99 | Cores, busiest node | MiB | Acknowledgement p99 | Bytes per block |
|---|---|---|---|---|---|---|---|
| 15,000 | 3 | 32 (34) | 52 (55) | 0.28 (0.29) | 71 (72) | 31 (34) | 90 (90) |
| 45,000 | 3 | 34 (34) | 56 (59) | 0.34 (0.40) | 80 (80) | 82 (88) | 55 (55) |
| 150,000 | 3 | 34 (35) | 59 (87) | 0.55 (0.56) | 126 (128) | 24 (120) | 43 (43) |
| 300,000 | 3 | 41 (43) | 88 (89) | 0.65 (0.67) | 191 (194) | 28 (31) | 40 (40) |
| 450,000 | 3 | 49 (51) | 117 (140) | 0.75 (0.76) | 249 (259) | 53 (57) | 39 (39) |
| 525,000 | 3 | 66 (66) | 213 (246) | 0.78 (0.78) | 261 (262) | 37 (142) | 39 (40) |
| 600,000 | 3 | 5,005 (6,455) | 6,741 (7,272) | 0.96 (0.98) | 414 (414) | 70 (74) | 102 (127) |
| 750,000 | 3 | 5,255 (8,555) | 6,420 (8,930) | 0.99 (0.99) | 414 (414) | 105 (154) | 119 (127) |
| 900,000 | 3 | 6,115 (8,192) | 6,351 (8,837) | 0.99 (0.99) | 414 (414) | 77 (108) | 91 (106) |

| Run at that commit | Outcome |
|---|---|
| 450,000 for 180 s, tmpfs | Exposure p50 114 ms, **p99 5.7 s**, maximum 5.9 s; 414 MiB. The nodes fell back on packs for part of the run; the trigger is not known |
| The same on disk at `4297401`, three runs | p99 10.9 s (42 fetches; other tests loaded the machine), 140 ms and 180 ms |
| 1 s at 900,000 on top of 450,000 | p99 157 and 520 ms, without a fetch |
| 10 s at 900,000, then 45,000 | 414 MiB; recovered in 5.1 and 6.0 s |
| 45,000 for 30 minutes, tmpfs | p99 52 ms, maximum 442 ms; 84 to 99 MiB; 69 or 70 goroutines; open files level off near 120 |
| Idle | 0.007 to 0.009 core |
| One signature per block, 30,000 | 0.76 and 0.78 core; p99 193 and 263 ms; 162 bytes per block |
| The same, 38,000 | Falls behind: p99 3.4 and 3.8 s |
| The same, 45,000 | Failed twice on disk; p99 4.3 s on tmpfs. Signatures alone take 0.5 core |
| The same, 10 s at 60,000, then 10,000 | Recovered in 8.6 s |

## Rejected

- **A larger live gap alone** (400,000, fixed) carried 600,000 blocks/s in one run of two. With a gap of 262,144 and a full ring, a 2 s burst still left two nodes 8 s behind and falling.
- **Growing the ring during packs when lookups miss**: recovery in 9.8, 10.8 and 25 s against 11.8, 10.0 and 14 s without.
- **Short fingerprints in the ring** would cover four times the history, but would check less than the whole hash. [Keyed ones](#beyond-the-ceiling) were adopted later.
- **Refusing appends while a node lags on others' blocks.** One member's bulk import would then stop everyone's appends. A node refuses
  appends only when its own queue is full, so under a mesh-wide overload the backlog grows on the creators' disks.

## Beyond the ceiling

Beyond its ceiling, a node committed fewer blocks the more were offered. At 900,000 blocks/s, 34% of its CPU time went to
hashing pointer targets again, and 21% to decoding and hashing new blocks. References reach 5 s back, and the ring held 3.1 million hashes, so
the share of misses rose with the offered rate.

The figures are from `lacebench run workloads/one-organization.json --rate-scale N` with `--profile`, on tmpfs and ten cores of a shared 32-core VM.
The carried rate is the median node's `node_committed_blocks_per_s`; it exceeds the offered rate when a node catches up. The machine's speed
varies: at a quiet moment the old code passed at 900,000 blocks/s and carried 1,276,000. So only alternating runs are compared.

| Change | Gain by itself |
|---|---|
| Beyond its first 8 MiB, the ring keeps a 64-bit fingerprint of each hash, under a secret key. A wrong pointer passes with a probability of at most 2^-63 | On half a core at 1,260,000 offered: from 422, 510 and 541 thousand blocks/s to 786, 808 and 862. Misses take 1 to 4% |
| The node pads a hash input itself, and reads the hash from the marshaled SHA-256 state | 144 to 103 ns per block. With the next change, the same runs carry 881, 891 and 998 thousand |
| The pack decoder reuses its list of targets | 14% of an overloaded node's allocations; up to 4% of a catch-up |

One core per node, in thousands of blocks/s. Each row lists its runs in the same order.

| Offered | Carried before | Carried after | Visibility p99 before, s | After, s | Most MiB before; after |
|---|---|---|---|---|---|
| 45 | 45 | 45 | 0.14 | 0.14 | 85; 87 |
| 450 | 449 | 449 | 0.16 | 0.16 | 239; 151 |
| 630 | 630 | 629 | 0.20 | 0.18 | 310; 171 |
| 765 | 761 | 770 | 2.1 | 0.24 | 414; 202 |
| 900 | 891, 910, 844 | 886, 904, 901, 900 | 5.7, 4.3, 2.8 | 1.20, 0.70, 1.17, 0.22 | 414; 340 |
| 1,035 | 853 | 1,042, 1,042 | 7.3 | 1.3, 1.1 | 414; 374 |
| 1,260 | 905, 940, 886 | 1,260, 1,260, 1,330, 1,267 | 6.5, 7.3, 5.7 | 2.1, 1.6, 1.5, 1.3 | 413; 414 |
| 1,530 | 835 | 1,608 | Not caught up | 2.5 | 409; 414 |
| 1,800 | 654 (invalid), 956, 891 | 1,443, 1,851, 1,782 | Not caught up | 7.0, 4.2, 2.4 | 414; 414 |

Over 60 s at 1,800,000, a node carried 1,716,000 in 414 MiB; that run's audit was cut short. The simulated members fail at 2.5 million.
To get far beyond the ceiling, the next series adds a `throttle` fault with a share of 0.5, and leaves the organization's own appends at 150 per second.

| Offered | Carried before | Carried after |
|---|---|---|
| 900 | 438, 452, 473 | 858, 872, 925 |
| 1,260 | 510, 422, 541 | 998, 881, 891 |
| 1,800 | 462, 426, 426 (invalid) | 1,042, 961, 896 |

**The rate still falls if the organization's own appends grow too**, since they come first: 910, 821 and 590 thousand at those offered
rates, one run each. At 6,000 appends/s they take about a third of the half core. On a whole core, 2,070,000 offered left 1,451,000.

CPU seconds of both sides for a catch-up of 4 million blocks (`lacebench store measure --verifiers 1`). The builds ran at the same time on
one core, so that each met the same noise.

| Shape | Before | Fingerprints | And the padding | And the decoder |
|---|---|---|---|---|
| Dense | 1.91, 1.72, 1.87 | 1.90, 1.70, 1.86 | 1.68, 1.48, 1.64 | 1.68, 1.48, 1.64 |
| Deep | 1.44, 1.48, 1.48 | 1.47, 1.47, 1.48 | 1.25, 1.28, 1.30 | 1.23, 1.24, 1.25 |
| Sparse | 7.62, 5.38, 5.75 | 7.62, 5.33, 5.69 | 7.54, 5.22, 5.58 | 7.53, 5.17, 5.55 |

Hashing is now a third of an overloaded node's time, the store's append 11%, signatures 10%, and reading the links 7%.

What failed, or was not built:

- **A live gap of up to 786,432 blocks** instead of 262,144: visibility p99 0.28, 1.9 and 2.6 s at 900, 1,035 and 1,260 thousand, against
  0.22, 1.1 and 1.3. Nodes received up to 1.34 copies.
- **Profile-guided optimization**: at most 2% in the three catch-ups.
- **Four chains hashed in turn** took 68 to 80 ns per block in a microbenchmark, against 84 to 92 for one. That is about 5% of a node's time,
  and every caller would have to batch its ranges.
- **Samples of every stored range** would keep the check exact. But a lookup between samples reads the log and hashes 16 blocks, which took
  9% of the core at 900,000 blocks/s, and would still grow with the offered rate.

## What remains

- Acknowledgement p99 at 45,000 blocks/s on disk was 11, 7 and 34 ms at commit edeb794, 98, 102 and 109 at d6aaf69, and 25, 125 and 67 at 0722ad2, in alternating
  runs; on tmpfs it is 10 ms. Both the node and the benchmark changed in between, and the runs meant to tell them apart were disturbed. The cause is probably the benchmark, whose peers
  began to keep a growing store in memory: in one later run with a maximum of 94 ms, no step or fsync of a node took over 25 ms, while the peers were silent for up to 100 ms.
- The ring covers 10.5 million blocks, which is the references' 5 s at 2 million blocks/s. Beyond that, misses would lower the carried rate again.
- From 900,000 blocks/s on, visibility can exceed 1 s although the nodes take only 0.8 core. In those runs they receive 1.07 to 1.27 copies
  of each block, probably from switching between live ranges and packs.
- A node that is ahead of a fetching sibling with a lower index yields to it again and again, and idles until the sibling has passed it.
- Signatures are a fifth of a node's CPU at 45,000 blocks/s, all of it in the library's field arithmetic. AVX-512 IFMA was not tried.
