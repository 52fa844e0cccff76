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
