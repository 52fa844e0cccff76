# Carry 450,000 blocks/s, and recover from more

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
- **Short fingerprints in the ring** would cover four times the history, but would check less than the whole hash.
- **Refusing appends while a node lags on others' blocks.** One member's bulk import would then stop everyone's appends. A node refuses
  appends only when its own queue is full, so under a mesh-wide overload the backlog grows on the creators' disks.

## What remains

- Acknowledgement p99 at 45,000 blocks/s on disk was 11, 7 and 34 ms at commit edeb794, 98, 102 and 109 at d6aaf69, and 25, 125 and 67 at 0722ad2, in alternating
  runs; on tmpfs it is 10 ms. Both the node and the benchmark changed in between, and the runs meant to tell them apart were disturbed. The cause is probably the benchmark, whose peers
  began to keep a growing store in memory: in one later run with a maximum of 94 ms, no step or fsync of a node took over 25 ms, while the peers were silent for up to 100 ms.
- The ring holds 2.6 million hashes, which is the references' 5 s at 520,000 blocks/s. Beyond that the misses take a fifth of the core, and the node falls back on packs.
- Packs run at 550,000 to 750,000 blocks/s on one core, so a node recovers slowly while the load stays at 450,000: 14 s after 3 s at 900,000, and not
  within 47 s in two runs whose cores were shared. Live ranges and packs race for the same blocks during the first seconds.
- A node that is ahead of a fetching sibling with a lower index yields to it again and again, and idles until the sibling has passed it.
- Signatures are a fifth of a node's CPU at 45,000 blocks/s, all of it in the library's field arithmetic. AVX-512 IFMA was not tried.
