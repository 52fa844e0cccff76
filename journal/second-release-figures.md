# Measurements of the second release

These are the figures of `92605c6` and shortly before, as its manual gave them. The two results for `peak-300` differ because
the first is from `8dc9829`, and the second from earlier code on another set of VMs. `lacebench relay` exists only up to that
release; [simulated members](simulated-members.md) replaced it.

[Benchmarking](../docs/development/benchmarking.md) explains the tools and metrics. Figures come from one run unless stated. Those marked † are from the
first release or earlier.

| Hardware | Description |
|---|---|
| **Small VMs** | One AMD EPYC core and 4 GiB each, on shared hosts; their speed varies by up to 2x. A packet tunnel and a loop device take about 0.25 of the core. Round trips are 42 ms between organizations and 2 ms inside one |
| **Large VM** | 32 AMD EPYC cores on a shared host, with one disk for all nodes. *Contended* means that other jobs saturated it, or that its host withheld over four cores |

## The whole consortium

`lacebench machine workloads/NAME.json` on 900 small VMs: 300 organizations of degree 20 at 45,000 blocks/s. This code (at `8dc9829`) and
the first release ran on the same VMs, since sets of VMs differ by up to 2x at the last node. Clock errors are at most 40 ms. Every
append was acknowledged once, and all nodes ended with equal frontiers. **Both workloads fail.**

| `peak-300`: five leader failures, 50,000 forks | Goal | This code | First release |
|---|---|---|---|
| Visibility p99 at the last node | 300 ms | **549** | 561 |
| At the last organization | 280 ms | **366** | 345 |
| At the median node | 180 ms | **233** | 228 |
| Acknowledgement p99; maximum | 10 ms; 2 s | **40**; 0.87 | 38; 1.0 |
| Cores per node, median / p99 | 0.21 / 0.28 | **0.33 / 0.44** | 0.34 / 0.41 |
| Memory, maximum | 512 MiB | 151 | 158 |
| Bytes received per block per organization, p99 | 64 | 58 | 57 |
| Proof of the forks at every node | 1.5 s | 0.46 | 0.60 |

The p99 until a block's first node is already 138 ms: a publication every 80 ms, on a leader whose VM is 59% busy and sometimes stalls.
Signatures and hashes alone take 0.13 core. In a run without faults, `mesh.redundant_entry` gave 311 ms at the last organization for
109 bytes per block. [The journal](organization-tick.md) has each lever's gain.

| `uneven-300`: 1,350 appends/s at one member, erasures, faults | Limit | This code | First release |
|---|---|---|---|
| Visibility p99 before the partition: last organization / last node | 0.4 / 1 s | **0.69 / 1.2** | 1.8 / 6.3 |
| Catch-up after 25 organizations are cut off for 20 s | 6 s | **28** | 17 |
| Catch-up after 25 s at six times the load | 20 s | 15 | 51 |
| Visibility p99 from 25 s after that burst | 1 s | 0.89 | 26 |
| Acknowledgement p99; maximum | 100 ms; 3 s | **485; 17** | 403; 17 |

**P3 did not hold after that partition**: some nodes lagged for over 10 s, also outside it. The 28 s is an upper bound, because a lagging
node refuses to report its frontier. The audit of the busiest member's contents timed out in this code's run.

`lacebench machine workloads/peak-300.json` on 900 small VMs: 300 organizations, degree 20, 45,000 blocks/s for 180 s, five leader
failures and 50,000 forks. All 8,085,050 appends were acknowledged, none twice, and all nodes ended with equal frontiers. Visibility is
timed for one block in 1,000; the clock error is 21 ms on the median machine and at most 64 ms. **The workload fails** its limits on
visibility p99 and acknowledgement p99.

| Figure | Goal | Measured |
|---|---|---|
| Visibility p99 at the last node: no faults / leader failures / forks | 300 / 300 / 500 ms | **1,046 / 866 / 1,099 ms** |
| Visibility maximum | 10 s | 2.5 s sampled; at most 6.1 s by the frontiers |
| Acknowledgement p99 | 10 ms | **45 ms** (p50 8.8 ms) |
| Acknowledgement maximum, with leader failures | 2 s | 0.94 s |
| CPU per node, p99 | 0.5 core | 0.42 (median 0.35) |
| Memory per node, maximum | 512 MiB | 144 (median 97) |
| Bytes received per block per organization, p99 | 64 | 58 |
| Proof of the forks at every node | 1.5 s | 0.81 s |

| Visibility over the whole run | First node | Half of the nodes | 99% of the nodes | All 900 |
|---|---|---|---|---|
| p50 | 68 ms | 165 ms | 248 ms | 391 ms |
| p99 | 153 ms | 253 ms | 401 ms | 1,172 ms |
| p99 on another set of VMs † | 150 ms | 241 ms | 347 ms | 777 ms |

The bottleneck is the VM that is slowest at the moment. The median machine is 67% busy, half of that outside the node. In 62% of all periods of 400 ms, some
VM's host withheld over half of its CPU time. From 15 s until the forks, the slowest 1% of blocks each waited for a VM that lost over a quarter of its time, and typically over half. Those VMs are
not the only cause: among the 587 that lost under 2% on average, the p99 without faults is still 448 ms. An acknowledgement takes two
2 ms round trips and shares each core with the relaying. [The journal](slow-nodes.md) has each change's gain and the other runs.

The first complete version (commit `f66e98d`) was measured at 33 organizations and 4,950 blocks/s, on another set of 99 small VMs:

| Version | Visibility p50 / p99 | Acknowledgement p99 | CPU and memory, median node | Bytes per block, most |
|---|---|---|---|---|
| `f66e98d` | 165 / 264 ms | 53 ms | 0.24 core, 59 MiB | 66 |
| About `e7a5880`, with five leader failures and the forks | 149 / 251 ms | 24 ms | 0.16 core, 79 MiB | 69 |

## Workloads on one machine

`lacebench run workloads/NAME.json` on the large VM, some side by side on disjoint cores. No run lost data or gave a wrong answer.
Limits are in parentheses.

| Workload | Passed | Measured |
|---|---|---|
| `busy-member` | 3 of 3 | Catch-up 2.6-4.1 s after the partition (5), 0.5 s after the burst; visibility p99 327-368 ms (400) |
| `slow-member` | 3 of 3 | Longest acknowledgement 0.58 s |
| `lagging-leader` | 3 of 3 | Longest visibility 0.43 s |
| `peak-30` | **0 of 3** | Acknowledgement p99 **31-47 ms** (20); visibility p99 222-278 ms (300; goal 180); 0.21 core per node. The first release had 21 ms, 285 ms and 0.14 core |
| `coalition` | **2 of 4** | One acknowledgement of **6 s** (2), before a fix of its likely cause. On 16 cores, visibility p99 **567 ms** (500), otherwise 195-216 |
| `forks` | 4 of 4 | Proof everywhere within 0.27 s; at most 13 fork blocks per node |
| `power-faults` | 1 of 1 | Longest acknowledgement 3.8 s, with whole organizations down |
| `smoke`, `node-faults`, `link-faults` | 1 of 1 each, contended | Longest acknowledgement 1.3 s |
| `returning-creator` | 1 of 1, contended | 5 million blocks in 5.2 s, or 35 s at 50 Mbit/s; at most 1.03 copies per node |
| `withholding` | **0 of 1**, contended | Visibility p99 **619 ms** (500), at most 1.5 s |
| `erasure` | 1 of 1; **0 of 2** contended | No residue. Erasure p99 18 ms (50) and visibility p99 91 ms (300); contended, **0.6-1.5 s** and **756-838 ms** |
| `mixed-faults` | **0 of 2**, contended | A node with corrupted files takes **258-301 MiB** (256) |

## One organization under the full load

[`run.sh`](experiments/load-series/run.sh) runs `lacebench relay` on the large VM, three runs at once: three one-core nodes and
20 simulated peers without network delay. Exposure runs from a range's delivery to a peer until all three nodes expose it.

| Offered blocks/s | Exposure p50 / p99, ms | Cores, busiest node | MiB |
|---|---|---|---|
| 0 | | 0.011 | 17 |
| 45,000 | 26 / 53 | 0.26 | 81 |
| 300,000 | 30 / 70 | 0.40 | 175 |
| 600,000 | 54 / 433 | 0.61 | 330 |
| 750,000 | 120 / 267 | 0.81 | 344 |
| 900,000 to 1.8 million | The lag grows | 0.89 | 413 |

![Carried load and lag against offered load](experiments/load-series/carried-load.svg)

- **The ceiling** is about 750,000 blocks/s for 18 s; the goal is 900,000. Above it, the slowest node stores 475,000 to 665,000.
- **After 4 s at 1.8 million**, nodes recover in 8 to 9 s at up to 300,000 blocks/s. At 600,000 they were still 8 s behind after 12 s.
- **At 45,000 blocks/s** the mean node takes 0.20-0.23 core, and the first release's 0.25-0.26 (three alternating runs).

## Appends

With 256 clients and 1 KiB values, `lacebench append` against `GOMAXPROCS=8 lace devnet --organizations 1` made 22,700 to 26,700 writes/s,
2.1 to 2.4 times a three-node etcd 3.7.5 (contended large VM, three alternating runs). †

## Catch-up

`lacebench run workloads/catch-up-SHAPE.json` on the large VM: 13 million blocks, four cores per node.

| Backlog | Slowest node | Acknowledgement p99 (limit 50 ms) |
|---|---|---|
| Dense | 3.3 s | 48 ms |
| Deep | 3.0 s | 45 ms |
| Sparse | 5.8 s | **53 ms**, which fails the workload |

On small VMs, `catch-up-under-load.json` took 25 s. † Four cores replicated the dense backlog about 450 times as fast as Hypercore 11. †
`lacebench history` took 2.7 to 3.0 s for it beside 20 million stored blocks, and 2.8 s beside 2 billion. †

## Decisions

`lacebench decisions` on six cores of the contended large VM: three parties, 6,800 decisions per run, all states correct.

| Faults | Proposal to commit, p50 / p99 / max, ms |
|---|---|
| None | 78 / 138 / 193 |
| A node killed or paused every 10 s (three runs) | 66-74 / 111-609 / 995 |

At 45,000 blocks/s, a tag in every block costs 0.05-0.07 core. Matching them against 100,000 open decisions adds at most 0.01 core
and 77 MiB (`GOMAXPROCS=1 go test ./internal/api/decisions -run '^$' -bench . -benchtime 1x`, three runs).

## Other calls

`journal/experiments/feature-timing/run.sh` on eight cores of the contended large VM; medians of five calls, in milliseconds.

| Call | Size | JSON / gRPC / Go client / CLI | At ten times the size |
|---|---|---|---|
| BatchAppend | 400 records | 38 / 26 / 32 / 104 | 344 / 202 / 200 / 348 |
| GetContent | 64 KiB | 3 / 3 / 5 / 28 | 17 / 5 / 9 / 48 |
| ListBlocks | 1,000 blocks | 28 / 6 / 6 / 43 | 170 / 43 / 46 / 103 |
| Export | 1,000 blocks | 13 / 10 / 9 / 39 | 76 / 76 / 83 / 125 |
| Erase | 400 records | 13 / 15 / 68 / 51 | 182 / 235 / 263 / 294 |
| Newest record by time | 100,000 records | 6 / 6 / 8 / 38 | 3 / 2 / 3 / 32 |

With each node paused for 0.5 s in turn, a hedged watch cuts the p90 from 80-170 ms to 28-31 ms, for about 0.1 core per organization. The p99 fell
from 490 ms to 39-51 ms in three runs of six, and to 335-367 ms in the others (`journal/experiments/hedged-reads`).
