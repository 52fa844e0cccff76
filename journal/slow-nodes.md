# Shorten the slowest node's tail

## Problem

On 900 one-core VMs the median node exposed a block after 214 ms and the last after 571 ms, both at p50 ([earlier runs](one-core-machines.md)).
With 900 nodes, something that delays a node for a thousandth of its time delays the last node most of the time. So the
median of the result is each node's p99.9, and its p99 is the worst machine.

## Method

Smaller networks had hidden the causes, because they carry a ninth of the blocks. So the relay benchmark was spread over VMs: four
organizations of one-core VMs, at 150, 150, 300 and 900 appends/s, each with its 20 simulated peers on another VM 40 ms away. That reproduced the full network's
machines (0.6 to 0.9 busy) on 20 cores. `perf` sampled each whole machine, and the periods of over 40 ms without idle time were listed by function. That driver was a throwaway copy of the benchmark.

Routing was then checked on 99 VMs: 33 organizations of degree 20, publishing every 11 ms for the full size's packet and signature rates. Each row below is one
run. The host's steal time changed from run to run, so differences in p99 under a third mean little.

## What the profile showed

| Burst on every node | Period | Change | After |
|---|---|---|---|
| The reference index sorted and wrote 65,536 entries: 45 to 90 ms of CPU, and up to 315 ms until the core was idle again | 14 s, on all nodes at once | 8,192 entries, paced merges, an fsync per megabyte | At most 11 ms |
| The scrub read 4 MiB: 25 ms | 10 s | 16 jobs with pauses; the own chain's scrub shrinks on a busy node | Not among the bursts |

The step interval was three times the step's duration. But a longer interval makes a longer step, and at the 0.36 of wall time that a leader's loop takes, the
rule ran away to its 30 ms limit: a leader sent 34 frames/s where its follower sent 84. A factor of 1.5 is stable. The leaders' exposure p50 fell from 63 to 53 ms, of which 30
is the benchmark's own.

After these the profile is flat. Of one core: signatures 0.09, the rest of a step 0.12, the rest of the node 0.14, the tunnel 0.10, kernel threads 0.06.

## Each change

| Twelve VMs at 45,000 blocks/s, means | Exposure p50 / p99 (ms) | Acknowledgement p50 (ms) | Busy | Disk writes/s |
|---|---|---|---|---|
| Start | 64 / 113 | 9.9 | 0.64 | 626 |
| Short bursts, factor 1.5 | 56 / 142 (a noisy run; later 84 to 102) | 10.4 | 0.67 | 606 |
| The slower follower gets entries every 40 ms | 55 / 113 | 12.1 | 0.61 | 474 |
| A slow leader yields | 54 / 102 | 10.0 | 0.62 | 494 |

A leader at 900 appends/s was 0.9 busy on a slow machine, with an exposure p99 of 175 to 235 ms, and 0.7 busy on a fast one, with 88 ms. That is what yielding selects for.

| 99 VMs, visibility at the last node | p50 / p99 (ms) | The same with a process that takes 0.13 core |
|---|---|---|
| Start | 141 / 272 | |
| The changes above | 128 / 211 | 137 / 267 |
| **One kind of step, every 15 ms**, instead of siblings every 10 and peers and fsync every 20 | 126 / 182 | 134 / 233 |
| `GOMAXPROCS=1` (in the first column with 10 and 20 ms) | 129 / 228 | 134 / 237 |
| Steps every 11 ms | | 153 / 701, when one host began to take half of a VM's time |

Own ranges start a step at once, at the leader and at its siblings, which saves two waits of up to 15 ms on every path. A test shows that; it was not timed by itself. The earlier
repair from a silent parent was not either. With both, five leader failures among 33 organizations left the p99 at 218 ms.

## A node that lacks CPU time

That VM lost 55% of its time, in gaps of up to 90 ms. In one run it took 1.25 copies of each block and fell 3 s behind: its neighbors seemed to withhold what was really
in its own queues. A node now extends their deadlines by its own delay. In three alternating runs afterwards the copies stayed within 1.011 with and without
the extension, so its gain is unproven; it stays because a repair can only add to such a node's work.

The real limit was that the cost per block did not fall with the lag. Now a lagging node merges consecutive ranges and verifies only the last signature.
[take_cpu.py](experiments/slow-nodes/take_cpu.py) on one node's core of `lacebench relay --duration 20s`, exposure p50 / p99 in ms, one run each:

| Share of the core that is left | Before | Merging | And no expedited steps while saturated |
|---|---|---|---|
| 30% | 58 / 206 | | |
| 20% | 120 / 636 | 107 / 552 | 95 / 358 |
| 14% | 4,565 / 10,118 | 266 / 2,345 | 186 / 866 |
| 10% | | 8,192 / 18,061 | |

Merging everything would be simpler and is wrong: ranges that two nodes cut at different sequences can wait for each other without end. So a node merges only what commits in the same step, and
nothing that it forwards.

A pause of 13 s first counted in full, so a resumed node took itself for a slow machine and put off its repairs by 2 s. The independent check saw its longest
visibility rise from 0.9 to 2.6 s. One stall now has at most an eighth of the weight.

## 900 machines

`workloads/peak-300.json`, one run each, on different sets of VMs. The changes of this entry and of [the ceiling](ceiling.md) were measured together.

| Version | Last node p50 / p99 / slowest (ms) | Median node p50 / p99 | Busiest machine | Bytes per block, p99 | Longest timer delay |
|---|---|---|---|---|---|
| A of [the earlier runs](one-core-machines.md) | 477 / 1,147 / 1,744 | 236 / 370 | | 81 | 162 ms |
| C of those | 571 / 4,301 / 5,044 | 214 / 330 | 0.97 | 67 | 543 ms |
| `0722ad2` | 288 / 777 / 1,716 | 157 / 241 | 0.84 | 57 | 235 ms |

Part of the gain over C at p99 is a less bad worst machine. No single node dominates any more: the slowest 2% of blocks were last at more than ten nodes, two of the first five in the busiest
organizations. For 99% of the nodes the p99 is 347 ms, of which up to 100 is the wait for a publication and 63 the network.

The relay benchmark on small VMs also showed their ceiling. Exposure p99 of six nodes, with 30 ms of the benchmark's own: 88 to 149 ms at 45,000 blocks/s, 100 to 315 at 150,000,
0.6 to 14.8 s at 300,000 and 1.0 to 15.6 s at 450,000. Its peers served no packs there.

**900 processes on one 32-core machine** remain too many. With 20 appends/s in all, steps every 250 ms and tmpfs, the nodes took 0.028 core each, the machine's timers
ran up to 6.5 s late, and half of the appends timed out. Any append makes all 300 members witness it, and a node's steps and advertisements probably cost about the same for few blocks as for many.
A first attempt, in one `lacebench` process, hung in a failed read of `/proc`, probably for lack of descriptors; that read is gone.

## What the slowest node is doing

A throwaway build recorded, every 200 ms on every node, the longest step and fsync, the pending set, repairs, TCP retransmissions and the machine's CPU time by process, with steal.
On 99 VMs it showed two delays of the product's own:

- A step that ended while an fsync ran started no fsync, and neither did the fsync's end. Its blocks waited for the whole next step, which takes 50 to 200 ms on a starved core.
- Sealing a segment ran in the fsync job: up to 190 ms with 11 ms ranges, on all nodes at about the same time.

Variants were then compared within one run, since runs differ more than variants do: each node ran each of four variants once, in four runs of 35 s. The figure is how much later than
the median node a node exposed a block. The results of 8 of the 99 machines, the busiest, were too large to collect. The two fixes were measured together only.

| Variant | Over 100 ms later | p99.9 | The same with two processes that spin for 0.4 s every 4 s |
|---|---|---|---|
| Before | 0.34% | 169 ms | 0.34%, 152 ms |
| **Both fixes** | 0.21% | 131 ms | 0.21%, 125 ms |
| Also `GOGC=300` | 0.11% | 104 ms | 0.21%, 120 ms |
| Also `nice -5` | 0.22% | 137 ms | 0.13%, 106 ms |

Each of the last two won in one column only, and a few VMs decide each cell, so neither became a default.

On 900 VMs the fixes were lost in the difference between two sets of machines. `a9326df` had a last node p50 / p99 / slowest of **391 / 1,172 / 2,470 ms**, worse than `0722ad2`, with the median machine 67% busy
instead of 62%. The two versions were not run on the same 900 VMs.

| Last node among the VMs whose mean steal was | VMs | p50 / p99 without faults (ms) |
|---|---|---|
| Any (at most 38%) | 900 | 397 / 1,033 |
| Under 20% | 891 | 320 / 574 |
| Under 5% | 826 | 290 / 498 |
| Under 2% | 587 | 267 / 448 |

In the worst events a VM had 60 to 90% steal for 0.4 to 1 s. In others it had almost none, yet everything on it ran three to four times slower: the tunnel took twice the time for half of the packets.
In the full run, which had no recorder, a lag of 1.3 s at a VM with little steal caused almost half of the slowest 1% during the forks. Either way the VM has a tenth to a quarter of a normal core, against the 0.67 that the load takes. No event that was examined showed a range waiting
for its predecessors, and retransmissions were few.

The publish interval was varied on the same 900 VMs, in runs of 35 s with the recorder. A second run at 80 ms was lost to a crash of the recorder, and a second at 100 ms was too large to collect. A few
machines in each run lacked a clock probe, so the runs are formally invalid.

| Interval | Last node p50 / p99 (ms) | 99% of the nodes, p99 | Cores, median node | Bytes per block, p99 |
|---|---|---|---|---|
| 80 ms | 397 / 885 | 408 | 0.38 | 63 |
| **100 ms** | 378 / 991 | 378 | 0.35 | 57 |
| 130 ms | 378 / 1,135 and 388 / 894 | 380 and 399 | 0.32 | 54 |

The expected gain of 20 ms at 80 did not appear: the extra CPU time costs as much as the shorter wait saves.

## What to try next

- One connection between siblings for Raft and the mesh would save an estimated sixth of the packets.
- Reading the sockets only at a step would save about 600 wake-ups per second, an estimated 0.03 core.
- The busiest organizations' nodes are slow whichever of them leads.

## Wrong guesses

- That BBR's pacing delayed frames. Reno looked 10 to 20 ms better at p99 in two runs and worse in the next two.
- That `GOMAXPROCS=1` would win. It saved 0.03 core and 35 ms of the slowest nodes' exposure p99, but added 5 ms to acknowledgements at p50 and 15 at p99, and end to end it gained nothing.
- That the garbage collector caused the long steps. It takes about 14 ms per cycle. The longest steps came while a node first touched new memory, which these hosts supply on demand.

## Rejected on paper

Rounds synchronized over the whole network, with a period of one link's delay, would remove the wait at each hop and half of the packets. But a range that misses a round waits a whole one, some path of 900 always
does, and the gain needs equal round trips everywhere.
