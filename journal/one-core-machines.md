# What limits a node on a one-core machine

## Problem

On one pinned core of a large machine, a node carried 45,000 blocks/s with 0.4 core and exposed a range within 35 ms. On separate one-core
VMs, ten organizations with a thirtieth of that load already showed acknowledgements of 50 ms at p99, and with 900 appends/s at one
organization, 194 ms.

Those VMs send packets through a user-space tunnel and fsync through a loop device, both on the node's core. A sample of one saturated
leader: node 0.34 core, tunnel 0.25, kernel workers and interrupts 0.15, load generator 0.09, taken by the host 0.17. A packet costs the machine about
100 µs, and a Raft round about 1 ms on each node. An execution trace showed the replica's loop "running" half of the time on 0.15 core: each
write woke the tunnel, which preempted it. So the work was to send fewer packets, above all when a node is slow.

Every row below is one run, on VMs whose processors differ and whose hosts are shared. Differences under about 20% mean little.

## 30 and 99 machines

A publish interval of 10 to 12 ms gave a small network about the signatures and packets of the full one.

| 10 organizations, the busiest at 900 appends/s | Visibility p50 / p99 (ms) | Acknowledgement p50 / p99 (ms) |
|---|---|---|
| Start | 144 / 292 | 23 / 194 |
| Raft rounds spaced by twice the commit latency, at most 12 ms | 163 / 358 | 24 / 356 |
| Also writes to peers, and fsync, at every second step | 121 / 237 | 17 / 162 |

Pacing alone gained nothing measurable: the leader's packets were mostly the clients'. It stayed because it lowered the followers' fsyncs from 320–440 to 270 per second.

| 33 organizations, degree 20 | Visibility p50 / p99 | Acknowledgement p50 / p99 | Busiest machine |
|---|---|---|---|
| With the changes of [the append path](append-hot-path.md) | 164 / 419 | 8.9 / 70 | 0.95 core |
| A fixed 15 ms flush interval (before the timer slack change) | 191 / 360 | 8.6 / 53 | 0.87 |
| Adaptive step, round and client intervals | 188 / 288 | 7.6 / 40 | 0.79 |

The three adaptive intervals were measured together only. The step interval was four times the step's duration there; it raised the median
node's p50 from 86 to 99 ms, so the product uses three times.

## 900 machines

`workloads/peak-300.json`; visibility at the last node, and at the median node, over the whole run.

| Version | Last p50 / p99 / slowest (ms) | Median node p50 / p99 | Copies, median node | Bytes per block, p99 |
|---|---|---|---|---|
| A: as above, repair after 50 ms | 477 / 1,147 / 1,744 | 236 / 370 | 1.045 | 81 |
| B: repair after 120 ms, own delay added to distances, no doubled wait on a stretched node | 6,082 / 26,674 / 30,045 | 214 / 362 | 1.022 | 62 |
| C: B without concurrent fetches on a busy node | 571 / 4,301 / 5,044 | 214 / 330 | 1.022 | 67 |

A was formally invalid, because one of 9,900 links had not opened at time 0. Its 50 ms repair delay was below the ordinary difference between
two paths, so repairs ran all the time. B's three changes were measured together. They removed that, and met the byte budget.

B then showed a collapse that no smaller run, and no simulation, had: first in a 35 s run (two nodes, 12.8 s behind), then in the full one. A
saturated node fell a second behind and began a fetch. Its other neighbors saw their lead grow, concluded that the source was trickling, and
were fetched from too. Each fetch took CPU from the others; such nodes received 2.2 to 2.7 copies of every block and reached 809 MiB. The rule
against trickling had assumed that the source is the bottleneck. Now a node adds no fetch while packs wait for its own CPU, apart from one
after 5 s, and it no longer verifies live ranges that follow a gap. The simulator has no CPU time, which is why it missed this; the regression
test uses slow jobs instead.

In C no node collapsed: at most 1.5 copies and 179 MiB. Its p99 belongs to one machine, which was last for all of the slowest 2% of blocks and whose
timer was up to 543 ms late; A's worst machine was 162 ms late. So the runs do not show whether C or A has the better tail on equal machines.

A variant of B with 15 ms steps and a 125 ms publish interval was run but its results were not collected.

## Wrong guesses

- That signatures would dominate. They are about 0.07 core.
- That the garbage collector caused the slow nodes. It ran for 20 ms every 2 s, too little.
- That longer repair delays were free. A ring that depended on standby links then missed its 2 s test, because the delay added up over hops.
  A creator whose ranges have stopped is now repaired after 40 ms.

[Slow nodes](slow-nodes.md) continues from here.
