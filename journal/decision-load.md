# Decisions at the peak

## Problem

At 750 decisions/s the one node that took all calls fell behind with the graph, and 100 idle `WatchDecisions` cost 0.35 core. The goal is
2,000 decisions/s between two one-core organizations, beside 39,000 tagged blocks/s, with a visibility p99 under 300 ms (`decision-pair.json`).

## Changes

"Local" is one organization on three cores of a busy machine, with a simulated counterparty, for 16 s. Its p99 varies by 100 ms between runs.

| Change | Gain |
|---|---|
| The client spreads proposals and verdicts over the nodes. A node starts them only when sync and appends leave time, and refuses a queue beyond 1,024 | Local: one node at 0.99 core and 7 s behind, to three at 0.75 to 0.82 and a p99 of 237 to 341 ms. The two parts were not measured apart |
| A stream wakes only for a transaction, and streams share the encoding of their position | 500 idle watches: from a saturated core to 0.03 core, as a difference of profiles. Without the shared encoding and common timers, 0.06 to 0.10 |
| Fewer rounds between siblings for each proposal and verdict | Local p99 of 237, 241 and 313 ms against 264 and 273: within the noise |
| Under overload, the stored states take half of the time at most | Not measured alone |
| One P from 20,000 goroutine switches per second | Below |

[One thread](one-thread.md) gives a node a second P above 0.7 of its core, which it takes as a sign of long jobs. Decisions reach that share
with 45,000 to 70,000 short runs per second, against at most 12,000 in `mixed-peak.json`. The second P then only adds wake-ups, and it turns
off the yields of the stored states, whose steps take half of the core for 0.3 s at a time. `decision-pair.json` on a 32-core VM, alternately:

| Variant | Visibility p99, ms | Of the two organizations' blocks | Busiest node, cores | Seconds that the VM waited for its host |
|---|---|---|---|---|
| `00ebf2ff`, before these changes | The decisions never complete | | | |
| All but the last change | 960; 664; 386 | 1,117; 825; 467 | 0.91; 0.93; 0.92 | 39; 106; 21 |
| **One P** | 328; 266; 397 | 378; 293; 485 | 0.85; 0.78; 0.90 | 18; 1; 12 |

So the goal held in one run of three, the one whose host left it its cores. The host also favored the last row, so the table overstates
its gain. Locally at 2,800 decisions/s, one P gave 293, 330 and 273 ms against 327, 316 and 304.

Then came the [stream of calls](call-stream.md), whose entry has the parts' own gains, and the [signature tables](signature-tables.md). On a 32-core VM whose host
withheld nothing, alternately, with `mixed-peak.json` running beside the others on its own cores and the same disk:

| | `390d714a` | `a8c1ff21` |
|---|---|---|
| `decision-pair.json`: visibility p99, ms | 368; 325; 301 | 226; 235; 241 |
| Of the two organizations' blocks | 472; 388; 354 | 249; 263; 270 |
| Busiest node, cores | 0.83; 0.81; 0.84 | 0.67; 0.69; 0.69 |
| `many-feeds.json`: watch p99, ms | 110; 290; 555 | 48; 61; 91 |
| Its node, cores | 0.88; 0.94; 0.94 | 0.83; 0.84; 0.88 |
| `mixed-peak.json`: busiest node, cores | 0.39; 0.42; 0.46 | 0.346; 0.341; 0.365 |
| Acknowledgement p99, ms | 372; 288; 347 | 165; 171; 166 |
| Erasure p99 | 290; 300; 374 | 222; 215; 197 |
| Read p99 | 90; 142; 108 | 58; 62; 46 |

## What stands in the way

The profile is flat. Of a node's time, foreign blocks take about a quarter, the handlers a fifth, the own chain's loop a sixth, and the stored
states and the index a sixth. All three nodes store every decision's state, at about 50 µs each, so that part does not fall with spreading.

## Tried and dropped

- Queueing a verdict again after its wait for approvals (`experiments/decision-load/resume-queue.patch`): 309, 333 and 237 ms against 352, 259
  and 260, at 2,300 decisions/s.
- Steps of the stored states every 200 ms instead of every second, to shorten their bursts: 1,129, 269 and 523 ms, on a machine too noisy to tell.

## Idle watches

[idle-watches.json](experiments/decision-load/idle-watches.json) keeps 500 `WatchDecisions` open at each node beside the tagged peak. Its throttle holds the nodes at speed 1, since a lower speed would hide the cost.
The runs alternated with the same file without `watchers`, on four cores of a busy machine. In CPU ms/s:

| | Added at the median node | At the leader | `WatchDecisions` in the profiles | Added to the tracker and the index |
|---|---|---|---|---|
| `8973b094` | 31; 22; 17 | 25; 28; 16 | 7; 5; 6 | 6; 7; 7 |
| `ba3fb0d9`, at a load average of 37 | 46; -13; 34 | 44; -9; 31 | 6; 6; 6 | 6; 8; 12 |

All are under the goal of 50, but the second row's spread is the machine's. The rest is probably the heartbeats' packets and the streams' timers.

## The counting tests

Each fails with a planted fault:

| Test | Sizes | Planted fault |
|---|---|---|
| decisions `TestWorkOfAnErasureIsIndependentOfOtherMembers` | 10 and 100 members | An undisclosed record is searched |
| decisions `TestErasureLooksUpOtherMembersOnlyWhileAnyOfThemMayAnswer` | Those, and 10 and 100 blocks each | A closed record is searched |
| refindex `TestWorkOfLookupsAndMergesIsLogarithmic` | 127 and 1,270 flushes | The filters admit every key; any eight files are merged |
| refindex `TestLookupOfManyKeysHoldsTheMutexForBoundedSteps` | 256 and 2,560 keys | One step takes all keys |

## A long peak

`decision-peak.json` beside an index of 200 million synthetic entries takes 45 GB in its 30 minutes: 6.3 for the graph of each node and of the simulated members,
and the rest for the three indexes and their merges. At first only its start was run, once each.

| First and last sixth of the run | Visibility p99, ms | Decision p99 | Erasure p99 | Cores |
|---|---|---|---|---|
| `e5fe6420`, 72 s | 327; 296 | 488; 555 | 113; 260 | 0.69; 0.93 |
| New, 144 s | 207; 212 | 334; 352 | 27; 25 | 0.58; 0.57 |

Two whole runs followed, on tmpfs:

| First and last five minutes | Visibility p99, ms | Decision p99 | Erasure p99 | Cores |
|---|---|---|---|---|
| `390d714a`, four cores that other jobs also used | 334; 690 | 526; 1,172 | 183; 264 | 0.58; 0.64 |
| `b22e453b`, a 16-core VM | 169; 204 | 301; 337 | 18; 32 | 0.532; 0.528 |

The first run's tails are those of the other jobs, and its CPU time led to the [paced merges](reference-index.md). The second misses the 10% for all three p99s, and is invalid: the
simulated members stalled for over 1 s twice, once for 2.5 s in the last window, which is almost 1% of its samples. Its nodes ran above speed 1, so the [adaptive speed](speed.md) held the CPU time
constant and turned any slowdown into latency. Windows of 5 s had p99s of 120 to 205 ms in both periods, but more high ones in the last.

The profiles of minutes 3 and 27 point to the host. Work that cannot grow took longer: hashing the ranges 29%, and flushing the index 13%. What can grow rose no more: merges and
lookups 9%, and the stored states 12%. Visibility was already at 185 ms in minute 24, between two large merges. One run cannot exclude the product, though; repeat it at a fixed speed.

### The third run

The stalls were lacebench's. The simulated members kept every head as a possible target of pointers, 1 GB by the end, and each growth of that slice copied it while all creators waited.
With that bounded, [the run](experiments/decision-load/run_long_peak) of `00d1c0ae` on a 16-core VM was valid, and passed its limits:

| | Visibility p99, ms | Decision p99 | Erasure p99, of 2,245 | Cores |
|---|---|---|---|---|
| First five minutes | 179 | 321 | 19.8 | 0.534 |
| Last five | 184 | 327 | **22.4** | 0.546 |

Only the erasures miss the 10%, at 13%. Profiles and traces were taken within both windows. They show the first two of these, and the code the third. None of them yielded:

| What grew | Change, which no long run has measured yet |
|---|---|
| The cache of verdict searches filled for ten minutes, and a collection of garbage went from 7 to 13 ms of CPU time. The siblings' stayed at 6 | Its generations also end after 30 s |
| The scan for the counterparties took 14 ms, every 10 s, and a transaction's writes up to 11 | The page tree yields at each node |
| From 1,024 erasures on, the own chain's scrub runs half of the time, in steps of up to 4 MiB | It yields at each record |

From minute 10 to 17 the host was slow: collections of an unchanged heap took twice or three times as long on all nodes, which makes them a good control. The busiest node then passed 0.7 core and
got its second P, and the acknowledgement p99 was 35 to 100 ms. Keeping one P at that load gained nothing locally: 46 and 62 ms against 65 and 33.

### The fourth run

`1df5a969`, on tmpfs again, **missed all four**: visibility 123 and 195 ms, decisions 195 and 334, erasures 12.5 and 33, and 0.55 and 0.66 core. It was no drift. Visibility stayed at 100 to 110 ms from second 175 to 725, and was near 190 from 750 on.

| Minute 23 against minute 7, at all three nodes | Factor of the CPU time |
|---|---|
| Work that cannot grow: flushing the memtable; signing; hashing the ranges | 1.8; 1.9; 2.2 |
| A collection of the followers' unchanged heap of 89 MB | 2.5 |
| The stored states' transactions | 2.6 |

So the host became half as fast, and the adaptive speed turned that into latency. Only the stored states grew beyond that, by about 7 ms/s or 1.3% of a node: their tree had gained a level.
A branch's entries are now allocated once when it is written, which was 3 of the 68 ms/s. A valid comparison needs equal collection times in both windows.

## The mixed peak

`mixed-peak.json` on a machine that others also loaded. It failed its limit for the CPU time until [rounds and barriers were removed](append-waits.md).

| | Erasure p99, ms | Read p99 | Acknowledgement p99 | Visibility p99 | Busiest node, cores |
|---|---|---|---|---|---|
| Limit | 150 | 100 | 100 | 300 | 0.35 |
| `e5fe6420`, one run | Over 1% never end | 106 | 139 | 454 | 0.62 |
| `f2952ec0` | 107; 127; 119 | 64; 81; 57 | 96; 106; 93 | 263; 269; 264 | 0.42; 0.47; 0.44 |

An earlier run, with the profiler on, had 151 ms for erasures and 115 for acknowledgements. Its followers took 0.29 core. `Erase` is 1% of the leader's
profile; the difference is mostly that of its 1,650 appends/s, and a fifth of it is the receipts' signatures.

Once ticks let a slow node's appends pass (`44304dab`), the latencies hold on tmpfs: p99s of 68 to 74 ms for acknowledgements and 79 to 83 for erasures in five runs of 28 to 40 s.
The CPU time does not. On a machine with all cores busy the leader takes 0.39 to 0.43 core, which is about a fifth more than on an idle one:

| Part of the leader | Cores |
|---|---|
| Foreign blocks, as at a follower; the second entry is 0.02 of it | 0.17 |
| The own chain's loop and its writes | 0.10 |
| Receipts' signatures | 0.03 |
| The stream of appends, with HTTP/2 | 0.03 |
| The API's share of erasures, the frontier watch and hedged reads | 0.03 |
| The index and the scrub; the runtime | 0.02; 0.02 |

Switching the erasures off and on within a run shows 0.02 to 0.04 core for all of their 85 per second, [which three attempts did not lower](call-stream.md#tried-and-dropped).
The client used to read at its first node, which in one run of three is the leader: that took 0.02 core there, and now goes to a follower. My first version
moved the reads back to the leader whenever it won a hedge, which stalling followers let it do several times per second.

The adaptive speed spends nothing here. All runs had 42 to 45 ticks and 3,570 ranges per second, which is speed 1, also on idle cores at 0.3 of the load.

`uneven-165.json`, with two real organizations on four cores and all their nodes stopped for 45% of the time, broke no promise: no node was over 2.2 s behind outside
the partition, and all 6,029 erasures completed within 1.1 s.

### On a disk

tmpfs hid a stall. On a disk, appends took up to 0.4 s every 12 s once the erasures had begun. I suspected the bursts of overwrites, but timed them at a few milliseconds. The period was that of
the erasure check, which reads 2,000 regions back from the device. Each read is too short for the runtime to hand over the only P, so every step of an append waited for a time slice.

| Whole runs on a shared machine and disk | Acknowledgement p99, ms | Its worst 5 s | Erasure p99 |
|---|---|---|---|
| No yield | 192; 179 | 408; 370 | 290; 207 |
| `yield.ToPoller` before each read, which gives the check as much time as the others had | 102; 101; 161 | 184; 168; 232 | 140; 122; 197 |
| **A yield at every read** | 104; 87 | 178; 131 | 137; 106 |

These rows were not alternated. Some of the stall remains, and the last change has not run on an idle machine.
