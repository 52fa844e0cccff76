# Intervals that follow the machines

## Problem

Ticks of 20 ms and 3,750 ranges/s suit a one-core VM that loses time to its host. On machines with time to spare, they were half of a
block's time: in `latency-20.json`, 30 ms for the publication and 44 for ticks, of 156 at the last node. With 1,000 members, the
publish interval alone was 280 ms. A setting does not solve that, since a member's short intervals are paid by all others.

## Options

| Option | Result |
|---|---|
| A fast creator publishes often, and a relay merges its ranges for a slow subscriber | Rejected by argument. A merged range waits for the predecessors of all its parts. A subscriber takes its creators from several parents, which cut at different moments, so range A ends after B's start and B after the next A's, without end, once the merged period exceeds one hop's delay. [slow-nodes](slow-nodes.md) met that. Cuts at common clock times would close, but a wrong clock would then stall chains |
| The subscriber gets all ranges and verifies only each creator's last one | Exists for saturated nodes. It bounds the signatures by creators per tick, 15,000/s at 20 ms, so it helps only once ticks are already too long |
| The tick interval is a multiple of a tick's duration | Calculated: a tick takes 3.5 ms of 20 on a dedicated core and 5 on a busy VM, whose real cost is outside the process. No factor separates them |
| Each creator corrects its interval by the rate of ranges that it sees | Rejected by argument: multiplicative corrections keep unequal intervals unequal, and the p99 is that of the longest |
| **A speed from the machine's idle time; ticks follow the slowest sibling, and ranges the slowest node** | Built |

## Design

- **Idle time of the process's CPUs**, not its own use, so the kernel, a tunnel, neighbors and the hypervisor count. A quota of the
  control group counts too. The loop's share, its delay and the links' queues cover what idle time cannot show.
- **The lowest rate spreads as a distance vector.** A raised rate would circulate for ever, so its distance grows to a limit of 12.
  It travels with advertisements, and adds no packet under load.
- **A rate must be earned.** An idle VM has speed 4. Were its rate 15,000/s too, each burst would start with four times the
  signatures that it can verify. So a node names at most twice the rate that it has carried, as TCP validates its window. For the
  same reason, the count of active creators now rises within 100 ms instead of a second.
- **The price**: one slow or dishonest node keeps the mesh at 3,750 ranges/s. That is the earlier behavior, and its ticks still shorten.
- Shorter ranges cost bytes, about 107 each. Packs merge them again, so a backlog is no larger.

## Wrong guesses

- **One threshold of 55% for every machine.** Sixty nodes on 32 cores were 40% busy at speed 1, and reached only 1.4. Many cores need
  proportionally less idle time for the same wait, so the reserve now grows with the square root of the cores.
- `now.Sub(zero) + interval` overflowed, and a link that opened under load never got a frame. An unrelated test of a dishonest peer
  found it.
- **With 3,000 members the speed never rose.** The simulated creators had kept the phases of their first, short interval, and published in
  bursts; they now spread anew when the interval grows. Real creators that all start together can do the same, and are not yet spread. Then short
  ticks took the spare time, where they gain 15 ms and the ranges 600. But with ticks of 20 ms, each took over 8 ms, which counts as strain, and the
  speed fell back. Ticks of 10 ms gave a p99 of 358 ms instead of 944, in one run each on a shared machine.

## Figures

An idle 32-core VM, three alternating runs each. `members-1000.json` and `steady-165.json` run two real organizations; their simulated members follow the
real nodes' intervals, and a simulated hop takes half a tick and 5 ms, which is the earlier 15 ms at speed 1 and about 2 ms more than the real hops of
`latency-20.json`. The new code also has pushed heads, one-packet rounds and one thread; 60 nodes on 32 cores now get one P each.

| Visibility p99 at the last node; acknowledgement p99, in ms | `latency-20` | `members-1000` | Its busiest node, cores |
|---|---|---|---|
| `e5fe6420` | 200, 205, 245; 9, 17, 42 | 412 to 415; 20 to 22 | 0.49 to 0.52 |
| Speed, with an fsync at most every 8 durations and a publication every 3 ticks | 133 to 137; 13 to 14 | 189 to 192; 22 | 0.80 to 0.83 |

Then at 0.6 of the duration, which leaves the speed's rise inside the measured window:

| Variant | `latency-20` | `members-1000` | Its busiest node | `steady-165`, two organizations on dedicated cores |
|---|---|---|---|---|
| 8 durations, 3 ticks, loop share 0.45 | 132, 135, 138; 10 to 13 | 194, 205, 210; 20 to 23 | 0.69 to 0.82 | 114, 119, 121; 10 |
| 4 durations, 2 ticks, loop share 0.42 | 128, 129, 132; 10 to 13 | 194, 201, 230; 20 to 22 | 0.73 to 0.77 | 114, 125, 127; 9 to 10 |

The wait for the fsync fell from 8 to 4 ms on the path to the last node, with no effect on acknowledgements, so the product has 4 durations and 2 ticks.
The lower loop share only lowered the rate of ranges, so it stays 0.45. The busiest creator of `latency-20.json` is four hops from one organization, so
that workload's limit is 82 ms, not 62.

At 45,000 blocks/s, a node on a dedicated core spends 0.40 core instead of 0.23 for that: 7,000 to 8,000 ranges and 110 to 130 ticks per second.

## Passes over all members

With 4,096 members and 785 blocks/s, tips took 11% of a node's CPU time, the status 9%, advertisements 5% and leads 2%. Each now visits only the creators
that have changed, or runs less often in proportion. At 1,000 busy members all of that was 4%, beside 39% for signatures. One cheap pass per 100 ms remains,
for the hold-down of routes, and one over all routes per second.

## The last tuning

Whole runs on the idle VM, three of each, in this order. In the runs marked *, the host withheld 0.6 to 1.1 cores on average.

| Visibility p99; acknowledgement p99; busiest node | `members-1000` (200; 20; 0.8) | `members-3000` (400; 20; 0.8) | `steady-165`, two organizations |
|---|---|---|---|
| `e5fe6420` | | | 175, 176, 179 |
| Loop share 0.45; ticks of at least a 16th of the publish interval, up to 10 ms | 174, 174, 200*; 19, 19, 23*; 0.83 to 0.89 | 358, 417, 393*; 20, 19, 21*; 0.78 to 0.89 | 119, 122, 128* |
| **0.40; a 12th, up to 13 ms** | 186*, 173, 182; 20.2*, 19, 20; 0.71 to 0.76 | 518*, 350, 343; 23*, 20, 20; 0.72 to 0.73 | 165*, 124, 124 |

`latency-20.json` ran only with the first of those settings: 129, 134 and 134* ms,
with an acknowledgement p99 of 12 to 14. These settings were tuned on these workloads. Runs with simulated members are best cases, since all of those have time to spare.

## Quiet creators

The interval was the active creators divided by the rate, as if each had a block in every interval. Of 1,000 uneven members, most have not. The simulated members
also published at fixed periods, which makes about 15% fewer ranges than a leader's rule, so the figures above were too good. Calculated for 9,200 ranges/s:

| Rule | Interval with 1,000 members | With 3,000 |
|---|---|---|
| At once, but an interval after the last range, as leaders did | 93 ms | 260 |
| At fixed periods, as the simulated members did | 80 | 220 |
| An interval after the range's first block | 57 | 147 |
| **An interval after the last range, and three quarters of one after the first block** | 68 | 175 |

The last rule leaves busy creators on the grid of their ticks. Each node predicts the mesh's ranges from a histogram of the creators' rates, and holds blocks only
where that shortens the interval by 15%: a hold in every network would cost quiet members up to 60 ms for nothing. On one core per node at 40% of the load, `members-1000.json`
went from 177 / 278 ms to 164 / 266 at p50 / p99, in one run each, although the earlier run had the more favorable simulated rule.

Leaders now shorten one interval at random when they start or when the interval grows, so that they do not publish in bursts. A processing delay lowers the speed in proportion,
instead of halving it.

With 4,096 members of which 30 publish, the passes over all members run ten times per second and take about 1.3% of a core, half for quotas and half for routes. None runs per tick.

## What stands in the way

- **3,000 members missed their limit, and by more than before**, until [large-meshes](large-meshes.md). With one entry and the simulated members' earlier rule, one run had 382 ms. With two entries and the leaders' rule, three runs had 467, 506 and
  781 beside `members-1000.json`, and three on a shared machine 660 to 847. The nodes carry only 5,400 to 8,400 ranges/s, and stay near speed 1 for the first 10 s or more. The cause is not established. It is not the
  second entry: one run without it had 870. Building signature tables took 12% of a node's time in seconds 5 to 13. The quiet creators' rule is the other suspect, since it came between those
  measurements: its hold overrides the random spacing that spreads the phases, and the speed now bounds the real rate of ranges. `members-1000.json` had 169, 183 and 183, at up to 0.79 of its 0.8 core.
- **VMs that stall** never rise above speed 1, so all of this gains them nothing; see [lean-on-495-machines](lean-on-495-machines.md).
- **Forwarding before verification** was not built. Between organizations, a forger's bytes would travel before anyone could blame it. Forwarding only to
  siblings would be safe, and would save at most the first phase's verification, about 1.5 ms per hop on a healthy VM by [lean-path](lean-path.md).
- **Publication directly after a round** was not built either. It gained only beside spaced rounds, which only busy nodes now have.
