# The last runs on VMs

## Questions

1. Do the three changes after [the third run](decision-load.md#the-third-run) keep the erasure p99 of `decision-peak.json` within 10% for 30 minutes? That needs a machine that nothing else loads.
2. Do the last changes to tailing and to the append path gain on one-core VMs, each by itself?
3. How does the final code run at the largest size that is available, beside `e5fe6420` and the bare relay, and where does its time go?
4. Do `lacecheck` and thousands of new seeds find a violation in the final code?

The second has its answers in [append-on-one-core](append-on-one-core.md) and [second-holders-under-stalls](second-holders-under-stalls.md), and below.

## 495 machines

900 VMs were refused, so this is 165 organizations again, with the [same method](slow-nodes-on-495-machines.md), at `a745c116`. It was a quiet set: the hosts withheld 1 to 2% of the median VM and 6 to 9% at p90.
One load generator drove all three versions of the product. Each new run verified all 961,118 contents. The others had 5 s for their audit, and are formally invalid. No check found a violation.

| p99 in ms, in the order of the runs | Median node | Last organization | Last node | Acknowledged, p50 / p99 | Node, CPU ms/s | Elections | Nodes that tailed |
|---|---|---|---|---|---|---|---|
| Relay | 165 | 298 | 384 | 2.7 / 21 | 157 | | |
| **New** | 183 | 263 | 504 | 6.7 / 50 | 282 | 40 | 32 |
| `e5fe6420` | 231 | 488 | 1,172 | 11.6 / 62 | 350 | 84 | |
| `1df5a969`, before the stricter tailing | 176 | 282 | 794 | 6.5 / 43 | 281 | 35 | 76 |
| Relay | 164 | 305 | 371 | 2.6 / 21 | 156 | | |
| **New** | 177 | 276 | 636 | 6.7 / 43 | 276 | 37 | 24 |
| `e5fe6420` | 222 | 526 | 919 | 11.4 / 58 | 356 | 91 | |
| `1df5a969` | 171 | 290 | 629 | 6.3 / 39 | 272 | 35 | 73 |
| Relay | 163 | 1,037 | 1,164 | 2.6 / 24 | 157 | | |
| **New** | 172 | 336 | 1,123 | 6.0 / 45 | 269 | 32 | 26 |
| `e5fe6420` | 228 | 535 | 1,357 | 10.8 / 64 | 352 | 88 | |

The new rate rule left every run at the lowest speed, about 2,750 ranges/s. [The manual](../docs/performance.md#the-whole-consortium) has the other four workloads.

### Where the time goes

The second new run. The limit is 62 ms: three hops of 20 ms, a round between siblings and an fsync.

| ms after the scheduled append, p50 / p99 | Half of the nodes | 90% | 99% | Last |
|---|---|---|---|---|
| Read from a link | 110 / 167 | 132 / 191 | 157 / 215 | 195 / 388 |
| Verified | 113 / 171 | 135 / 195 | 165 / 226 | 232 / 506 |
| Past the causal gate | 115 / 174 | 138 / 198 | 170 / 232 | 241 / 512 |
| Durable | 117 / 175 | 140 / 200 | 177 / 245 | 272 / 616 |
| **Readable** | 120 / 179 | 144 / 204 | 185 / 256 | **282 / 636** |

| Mean ms on the path to that node | Half | 90% | Last | Last, slowest 5% of the blocks |
|---|---|---|---|---|
| Acknowledgement; waiting for the publication | 9; 30 | 9; 30 | 9; 30 | 10; 36 |
| Link delay | 40 | 49 | 46 | 45 |
| Waiting for a node's next read | 17 | 23 | 21 | 18 |
| From read to verified; from verified to sent | 12; 5 | 16; 7 | 68; 6 | 141; 5 |
| Hops between siblings, with the wait for a pack | 1 | 2 | 56 | 138 |
| Causal gate; fsync; second holder and watch | 3; 1; 3 | 3; 2; 4 | 14; 39; 16 | 57; 108; 22 |

| ms per second | Median VM | p90 | The VM that was last for 25% of the blocks |
|---|---|---|---|
| Computing: the node; the load generator | 289; 56 | 352; 79 | 175; 40 |
| Sending and disk: the packet tunnel and the kernel, as a remainder | 237 | | 118 |
| Waiting for the graph's fsync, beside the above | 51 | 101 | 273 |
| Withheld by the host | 18 | 87 | **609** |
| Idle | 389 | 511 | 67 |

The long tail, from 90% to the last node, is 138 ms at the median. The VM that was last most often got 0.39 of its core, and used 0.33.

### What stands between the product and its limit

- **Up to 90% of the nodes, waiting.** Of 145 ms, 49 are the links' delay, and 53 are waits for the publication and for ticks. Both intervals follow the CPU time: with time to spare, the same code takes 117 to 121 ms at p99 over four hops.
  The relay has the same intervals, and its median node is only 9 to 18 ms earlier.
- **CPU time, 1.7 to 1.8 times the relay's.** All cuts that keep P2 add up to [about 25 ms/s](append-on-one-core.md), and the target needs 70.
- **The last node is a VM that lacks the time for even the cheapest mode.** A block meets its stalls three times: before the verification, between siblings and in the fsync. The relay's last node was 120 and 265 ms earlier in the two quiet rounds.

### Wrong guess

That tailing's loose entry had cost the last organization 150 ms or more, as [a simulation of stalling VMs](second-holders-under-stalls.md) had it. The stricter rule cut the tailing nodes to a third, and gained 19 and 14 ms there.
It may gain more on a worse set. The median node and the acknowledgement's p99 were 4 to 7 ms later in both pairs, which two pairs do not tell from the drift of the hosts.

## Thirty minutes of decisions

`decision-peak.json` at `1df5a969`, on a 16-core VM with tmpfs, missed by far, and also failed its limit of 0.6 core:

| | Cores | Visibility p99, ms | Decision p99 | Erasure p99 |
|---|---|---|---|---|
| First five minutes | 0.55 | 123 | 195 | 12.5 |
| Last five | 0.66 | 195 | 334 | 33 |

All of it was one step, at 750 s. From then on, work that cannot grow took twice as long: hashing 2.2 times, signing 1.9, and the followers' collection of an unchanged heap went from 4.4 to 11.6 ms. So the host
is the probable cause, and the adaptive speed turned it into latency. Only the stored states grew beyond that factor, by 1.3% of a node, when their tree gained a level. [The run before](decision-load.md#the-third-run) had such a phase too,
outside its windows. A comparison of two windows on a shared host needs that control. The workload cannot be spread over several VMs, since its decisions need one load generator.

## The independent checks

| Check | Commit | Result |
|---|---|---|
| `lacecheck --archive --one-core`, 62 faults | `acdcc1f0` | No violation |
| `lacecheck` with the upgrade from `e5fe6420`, 17 faults | `87786bd3` | No violation |
| 4,000 seeds, and 1,500 each with archives, mixed versions and the backup | `bc11860d` | One is [bug 10](bugs/10-dead-partner.md) |
| 2,000 each of those three | `87786bd3` | Four failed: bugs 1120 to 1122 |
| `lacecheck --archive --one-core`, 63 faults | `a745c116` | [Bug 1130](bugs/1130-check-writes-beside-a-damaged-floor.md) |
| 10,000 seeds | `dcd34a7d` | One failed on a gap of the check, [bug 1131](bugs/1131-check-misses-a-former-machine.md), and passes since |
| 1,000 each with archives, mixed versions and the backup | `dcd34a7d` | One failed: [bug 1132](bugs/1132-override-at-a-forked-member-discards-a-disk.md), which is open |
| 193 scripts that reproduce earlier finds on real processes | `654c07b7` | All hold |
