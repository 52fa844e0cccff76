# Figures of the third and fourth releases

They stood in [docs/performance.md](../docs/performance.md), which describes the hardware, and have not been measured again. Unless a section names a commit, those of recovery are of `0e522b3`,
and the others were recorded by `93e011e`, before the read barriers. Bold figures miss their limit.

## The cost of the read barriers

`lacebench run workloads/NAME.json` on the large VM, in three alternating runs. `peak-30` ran on `85f4e5a` and `forks` on `3144905`,
so the cost includes the other fixes since the third release. The last two rows ran on a dedicated machine, `coalition` on `b6fc1bb` and
`catch-up-sparse` on `6a84a40`.

| Median, and range | Third release | With the barriers |
|---|---|---|
| `peak-30`: visibility p99 at the last node, ms (300) | 222 (221-228) | 230 (225-243) |
| Acknowledgement p99, ms (20) | **21.7** (17.8-24.1) | 20.0 (16.2-**28.6**) |
| Cores at the median node | 0.140 (0.137-0.158) | 0.174 (0.173-0.175) |
| Runs that passed | 1 | 2 |
| `forks`: visibility p99, ms (400) | 176 (167-187) | 227 (222-260) |
| `coalition`: honest visibility p99, ms (500) | **690** (410-**720**) | 412 (395-**501**) |
| `catch-up-sparse`: slowest node, s (10) | 5.7 (5.4-6.6) | 6.3 (6.3-6.6) |

All other limits of `forks` held in every run. The third release passed `coalition` in one run of three, and this code in two, with
12% more CPU time.

## One organization under the full load

`lacebench run workloads/one-organization.json --rate-scale N` on the large VM: three one-core nodes and 299 simulated members,
without network delay. The **ceiling** is the highest rate at which the visibility p99 stays below 1 s; the goal is 900,000 blocks/s.

| N | Offered, thousand blocks/s | Carried | Visibility p99, s | MiB |
|---|---|---|---|---|
| 1 | 45 | 45 | 0.14 | 87 |
| 10 | 450 | 449 | 0.16 | 151 |
| 17 | 765 | 770 | 0.24 | 202 |
| 20, four runs | 900 | 886-904 | 0.22, 0.70, **1.17, 1.20** | 340 |
| 28, four runs | 1,260 | 1,260-1,330 | 1.3-2.1 | 414 |
| 40, three runs | 1,800 | 1,443-1,851 | 2.4-7.0 | 414 |

The data is on tmpfs. Own appends grow with N and come first, so a saturated node carries fewer blocks as N rises further.

## Appends

`lacebench append` with 256 clients and 1 KiB records, against `GOMAXPROCS=8 lace devnet --organizations 1` on the large VM: 39,200 to 45,200
appends/s, which is **1.8 to 2.1 times** a three-node etcd 3.7.5 without TLS (six alternating runs; the goal is 3).

With 1,500 appends/s added at organization 0 of `one-organization.json`, on tmpfs, an append costs the leader **72 to 94 µs** (six pairs of
runs; the goal is 60). The acknowledgement takes 8 to 9 ms at p50 and 17 to 36 ms at p99. Both measurements had the leader's
[spacing of rounds](append-cost.md) switched off.

## Decisions

`lacebench decisions` on the large VM: three parties.

| Faults | Proposal to commit, p50 / p99 / max, ms |
|---|---|
| None | 109 / 169 / 191 |
| A node killed or paused every 10 s | 122 / 671 / 991 |

`lacebench decision-scale DIRECTORY --open M --closed N` on a 32-core AMD EPYC VM, with the measured node on one core and a warm
page cache. These are four runs of `54e67cb`, each of which adds 10,000 closed decisions. Other work kept the load average at 35 to 125,
and decides the times: four runs of `922d7df` between them spread as widely, from 112 to 1,350 ms at the watch's p99.

| 100,000 open, 950,000 to 1,010,000 closed | Limit | Best | Worst |
|---|---|---|---|
| Restart until the first page, s | 2 | 0.4 | 0.8 |
| Slowest first page of 1,000, of seven filters, median of five, ms | 50 | 19 | 38 |
| Full list, thousand decisions/s | 50 | 108 | **39** |
| Full watch, thousand decisions/s | 50 | 117 | **26** |
| Changes per second, of 1,500 offered for 20 s | | 1,489 | 1,094 |
| From receipt to watch, p99, ms | 200 | 116 | **1,075** |
| Cores at that rate, with the calls that make the changes | | 0.7 | 0.9 |
| Memory without mapped files, MiB | Constant | 99 | 125 |
| `states.db`, MiB | | 594 | 636 |

## Other calls

`journal/experiments/feature-timing/run.sh` on the large VM; medians of five calls, in milliseconds.

| Call | Size | JSON / gRPC / Go client / CLI | At ten times the size |
|---|---|---|---|
| BatchAppend | 400 records | 28 / 18 / 17 / 59 | 228 / 123 / 151 / 171 |
| GetContent | 64 KiB | 2 / 1 / 2 / 23 | 10 / 5 / 4 / 34 |
| ListBlocks | 1,000 blocks | 20 / 5 / 4 / 33 | 159 / 35 / 30 / 84 |
| Export | 1,000 blocks | 6 / 5 / 7 / 25 | 52 / 47 / 49 / 71 |
| Erase | 400 records | 11 / 8 / 9 / 29 | 88 / 194 / 217 / 225 |
| Newest record by time | 100,000 records | 4 / 4 / 5 / 26 | 4 / 4 / 5 / 28 |

`journal/experiments/hedged-reads` pauses each node for 0.5 s in turn. Hedging cuts the p90 delay of a watch from 209 to 74 ms, but its
p99 only from 533 to **478 ms**: it hid the pauses of two nodes, and not those of the third, through which the blocks entered.
A quiet mesh moves to another link only at its next advertisement, within about a second.

## Workloads

| Workload | Passed | Measured (limit) |
|---|---|---|
| `old-history` | Yes | Read p99 6 ms (20), 0.69 core (1) |
| `read-overload` | Yes | Longest acknowledgement 70 ms (500) |
| `busy-member` | Yes | Visibility p99 347 ms before its burst and 384 after it (400) |

`lacebench history --blocks N` repeats the dense one beside N stored blocks: 2.7 s with both 20 million and 2 billion.

## Recovery on 495 machines

| Recovery, with limits in parentheses | `split-165`: 70 organizations cut off for 15 s | `return-165`: 13 for 20 s, beside forks and withholding |
|---|---|---|
| Catch-up of the last node, s | **6.2** (6) | **6.4** (6) |
| Longest visibility outside the partition, s | | **3.6** (3) |
| Longest acknowledgement, s | 1.4 (1.5) | **1.2** (1) |
| Acknowledgement p99 during the catch-up, ms | | **181** (100) |
| Bytes per block during it, p99 | 90 (100) | 97 (100) |
| Memory, MiB | 216 (512) | 261 (512) |
| Nodes with a loop step of over 1 s | 0 | **2** |

## With an archive, before a follower wrote it

`journal/experiments/archive/measure`: one core per node at the peak, with SeaweedFS behind 100 ms. One run each, unless there is a range.

| What | Result |
|---|---|
| Restart, at 20 and 530 million blocks | 0.6 to **1.1** s; 0.6 to 0.9 s |
| Replacement there, of which the own log takes 5 s | 16 to 23 s, and **44 s** in one run of three; 14 to 23 s |
| History of 11 windows of 256 MiB | 212 MiB local, 395 MiB of memory |
| Archive per block, without and with a tag | 46 and 97 bytes |
| Cores of the leader's archiving, without and with tags | 0.016 and **0.037**; a sibling's 0.019 and 0.04 |
| Visibility p99 in a ten-minute outage; beside 1,000 old pointers/s for 7 s; for 45 s | 94 to 210 ms; 134, 149 and **764 ms**; **10.6 s** |
| New member: first receipt; blocks/s | 0.3 s; 1.4 million |
| Drain of an existing log | A million blocks/s |

## One machine, between the fourth release and `a745c116`

These are of several commits. `steady-165 --running 9,40`, `regions-24`, the 220 s at 20,000 appends/s and `decision-peak` were not part of the final campaign.

### With CPU time to spare, before `a745c116`

`lacebench run workloads/NAME.json` on the large VM, three runs each of the unreleased code. The last three run two real organizations at
45,000 blocks/s in total. Their simulated members all have time to spare, so they are best cases. In the slowest run of `steady-165`, the host
withheld about one core.

| Workload | Visibility p99 at the last node, ms | Acknowledgement p99, ms | Cores per node, median |
|---|---|---|---|
| `latency-20`: 60 real nodes, four hops, while the host withheld 0.1, 2.5 and 7.2 cores | 119, 129, **162** (130) | 7, **12, 28** (10) | 0.18-0.19 |
| `steady-165 --running 9,40` | 124, 124, 165 | 7-12 (20) | **0.36-0.39** (0.17) |
| `members-1000`: **2 of 3** pass | 159, 160, 193 (200) | 15-17 (20) | 0.57; busiest 0.77, 0.78, **0.80** (0.8) |
| `members-3000`: **2 of 3** pass | 339, 339, 341 (400) | 17, 19, **20.4** (20) | 0.55; busiest 0.78 (0.8) |

### Workloads on one machine, before `a745c116`

`lacebench run workloads/NAME.json` on the large VM. Limits are in parentheses.

| Workload | Passed | Measured |
|---|---|---|
| `peak-30` | **2 of 3** | Visibility p99 162-257 ms (300); acknowledgement p99 16, 18, **44 ms** (20) |
| `coalition` | Yes | Honest visibility p99 337 ms (500) |
| `forks` | **1 of 2** | Proof at every node in 0.14 s (1.5), visibility p99 162 ms (400); **752 ms** while the host withheld 9 cores |
| `starved-member` | 3 of 3 | Catch-up 6.0, 6.3 and 8.9 s (10) |
| `slow-member`, `lagging-leader` | Yes | Longest visibility 1.4 s (3) and 0.3 s (1). When the line fills, the longest acknowledgement takes 1.1 s (2) |
| `leader-faults` | 4 of 4 | Longest acknowledgement 0.21 s after a kill, 0.35 s after a pause or partition (0.4). Before them, its p99 is 18-21 ms (30), and visibility's 119-134 ms (200) |
| `six-regions` | Yes | Visibility p99 215 ms, 78 beyond the best path (100). That path's p99 is 137, and a direct link's 133 |
| `six-regions-loss` | Yes | Visibility p99 216 ms (500) |
| `regions-24`, at half of its duration | Yes | With loss on every hop, visibility p99 201 ms at 0.1% and 288 at 1% (500), in one run each |
| `returning-creator`, beside the next two | Yes | 6.8 s (10), and 36 s at 50 Mbit/s (60) |
| `node-faults`, `erasure` | Yes | Longest acknowledgement 0.5 s (2); no erased payload on any disk |

`peak-30` shares one disk, and failed while the host withheld 2.8 cores.

### Appends, before `a745c116`

With 20,000 appends/s of 256 bytes at one organization of `one-organization.json` for 220 s, one-core nodes on tmpfs keep their leader. Visibility takes 198 to 204 ms at p99, and the
acknowledgement 56 to 72 ms (three runs).

### Catch-up, before `a745c116`

`lacebench run workloads/catch-up-SHAPE.json` on the large VM: 13 million blocks, four cores per node.

| Backlog | Slowest node | Acknowledgement p99 (limit 50 ms) |
|---|---|---|
| Dense | 3.1 s | 14 ms |
| Deep | 2.7 s | 9 ms |
| Sparse | 5.0 s | 17 ms |

With one core per node under the full load, `catch-up-under-load.json` takes 7.3 to 9.1 s on the large VM, and **12.1 s** while its memory is untouched (one run of ten; the goal is 10).
On 30 small VMs it takes **18 to 26 s** (four runs of `8f16cc7c`). Its hashes, signatures and system calls [need 4 s](parallel-fetch.md#on-one-core-vms) there.

### Decisions, before `a745c116`

One-core nodes beside 300 simulated members on the large VM, in three runs each of `a8c1ff21`.

| Workload | Passed | Measured (limit) |
|---|---|---|
| `decision-pair`: 2,000 decisions/s | 3 of 3 | Visibility p99 226-241 ms, and 249-270 for the decisions' blocks (300); 0.67-0.69 core |
| `many-feeds`: 30 watches of all blocks | 3 of 3 | From exposure to watch, p99 48-91 ms (300); 0.83-0.88 core |
| `mixed-peak`, of `7f7faf77` | 3 of 3 | 0.30-0.34 core (0.35); acknowledgement p99 55-60 ms (100); erasure p99 58-64 ms (150) |

`decision-peak` ran once for its 30 minutes, at `00d1c0ae` on a 16-core VM with tmpfs, and passed its limits.

| | Cores | Visibility p99, ms | Decision p99 | Erasure p99 |
|---|---|---|---|---|
| First five minutes | 0.53 | 179 | 321 | 19.8 |
| Last five, which should be within 10% | 0.55 | 184 | 327 | **22.4** |

### The whole consortium, before `a745c116`

| `steady-165` for 22 s, at `41afbc80` | Limit | lace | `e5fe6420` | Floor |
|---|---|---|---|---|
| Visibility p99 at the median node, ms | 160 | **221, 224, 215** | **269-316** | 206, 220, 177 |
| At the last organization | 240 | **470, 577, 467** | **518-693** | 1,025, 1,292, 478 |
| At the last node | 300 | **1,211, 919, 1,379** | **2,345-7,194** | 1,182, 1,356, 548 |
| Acknowledgement p50, ms | | 9.3, 8.0, 6.5 | 14 | 3.6, 3.6, 2.8 |
| Its p99 | 20 | **79, 72, 65** | **74-145** | 62, 62, 35 |
| Cores at the median node | 0.17 | **0.27-0.28** | **0.33-0.34** | 0.16 |
| Bytes per block and organization, p99 | 128 | 113 | 62-64 | 52 at p50 |

These runs alternated, and only lace's third has a complete content audit. The slowest VMs lost over half of their time to their hosts. The journal shows
[where the time goes](tailing-on-495-machines.md). This code has not run on 900 machines. The second release did, and missed the 10 s of P3 there.

| One run each, on the same VMs | Held | Missed (limit) |
|---|---|---|
| `mixed-165`, with a complete audit | No node over 2.5 s behind; erasure p99 91 ms | Last organization **488 ms** (400) |
| `uneven-165` | No node over 4.1 s behind outside its partition and burst; catch-up 3.5 s after the burst | Catch-up after the partition **8.6 s** (6); three visibility p99s |
| `split-165`: 70 organizations cut off for 15 s | Longest acknowledgement 1.1 s | Catch-up **6.1 s** (6) |
| `return-165`: 13 for 20 s, beside forks and withholding | Longest visibility outside the partition 2.8 s | Catch-up **7.3 s** (6); acknowledgement p99 **111 ms** (100), longest **1.04 s** (1) |

### Credentials, the gateway and monitoring, before `a745c116`

In `journal/experiments/access`, on four busy cores, an append takes 0.5 to 0.8 ms and a read 0.6 to 1.1 ms with any [credential](../docs/access.md#credentials). Only an access token of
11 KiB costs measurably more: 0.1 ms of CPU time per read. A watch sends over 100,000 changes/s with terms of 200 bytes.

`journal/experiments/gateway`, on the large VM under load: the gateway adds 0.6 to 0.7 ms to the median append of 200 bytes, 1 to 1.4 ms at 64 KiB, and 5 to 10 ms
at 1 MiB. The longest append took 0.26 s while any one node was paused or killed.

In three CPU profiles of `one-organization`, [timing the stages](../docs/troubleshooting.md#when-it-is-slow) takes 0.5% of a node's CPU time, and scrapes 0.3%.
