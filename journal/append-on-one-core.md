# What is left of an append's time and a node's CPU time on one core

## Problem

On one-core VMs the acknowledgement's median was 6.5 to 9 ms, against a target of 6 and the bare relay's 3. A node took 0.27 core, against 0.20 and the relay's 0.157. [Three attempts](cold-caches.md) had found a flat
profile, and [single runs on VMs](append-waits.md) could not resolve less than a millisecond.

**No change was taken. The median was 5.5 to 7.6 ms in nine runs on 21 VMs, under 6 in four of them, and the CPU time 0.26 to 0.30 core.** The hosts make the difference to the earlier figures.

## Method

`steady-165.json` with 7 organizations on 21 VMs. The [variants](experiments/shared-disk/switches.patch) alternate every 470 ms on all machines at once, and each append and each period's CPU time counts for its variant. Three
series ran on three sets of VMs each. That resolves about 0.15 ms of the median and 5 ms/s of CPU time. A few stalls decide a p99, and the three sets of a series share the times of the benchmark's own samples.

## The acknowledgement

In ms, one value per set of VMs. Compare with the unchanged row above.

| Variant | p50 | p99 | Verdict |
|---|---|---|---|
| Unchanged | 6.95; 6.76; 7.58 | 30; 48; 43 | |
| The load generator sleeps on a `timerfd` | 6.20; 6.24; 6.69 | 68; 44; 46 | **0.7 ms of the median is the tool's timer**, which the relay does not have. Left in, so that all figures stay comparable |
| An entry never waits for the leader's short write | 6.88; 6.91; 7.22 | 29; 45; 40 | No gain |
| No spacing of rounds, at node or client | 6.62; 6.84; 7.54 | 30; 47; 48 | No gain |
| Both followers get the leader's own entries at once | 6.80; 7.10; 7.54 | 39; 51; 46 | No gain, for 15 to 24 ms/s |
| A yield every 75 µs, which no wait postpones | 6.76; 6.58; 7.03 | 27; 45; 39 | Separated below |
| Unchanged | 6.69; 5.66; 5.69 | 30; 23; 26 | |
| Every 75 µs | 6.84; 5.66; 5.63 | 35; 24; 31 | No gain |
| No pause beside a contending thread | 6.84; 5.63; 5.78 | 32; 23; 24 | No gain |
| Also a yield after every 8 received messages | 6.58; 5.75; 5.66 | 36; 26; 19 | No gain |
| A time slice of 20 ms, so that others preempt the node | 6.48; 5.72; 5.60 | 29; 34; 18 | No gain |
| **No wait postpones the next yield** | 6.51; 5.66; 5.60 | 26; 16; 16 | See below |
| Unchanged | 6.04; 5.48; 5.94 | 34; 25; 31 | |
| **No wait postpones the next yield** | 6.01; 5.42; 5.94 | 27; 19; 25 | |
| Waits of 8 ms at once are free, instead of 2 | 5.94; 5.48; 5.94 | 30; 23; 42 | No gain |
| Of 20 ms | 6.04; 5.51; 6.01 | 36; 28; 41 | No gain |

**Yields that no wait postpones shortened the p99 by 3.5 to 10 ms in six of six runs, and are rejected all the same.** That rule keeps half of the core for the ticks. Without it, the median node's visibility p99 in
`many-feeds.json` was 234 ms instead of 198, and in `mixed-peak.json` 210 instead of 207 (one run each). A smaller share than half, between the two, is untried.

## The CPU time

`perf` with kernel stacks, in [the emulation of three VMs](experiments/yielding-the-core/run) at speed 1, with 3,660 ranges per second. All clients use the leader there, so on VMs a part of its append path moves to the followers.

| ms per second | A follower | The leader |
|---|---|---|
| All | 183 | 253, by the benchmark's meter |
| Signatures of ranges, with their SHA-512 | 44 | As a follower |
| Reading, hashing, admitting, storing and forwarding ranges, in ticks | 80 | As a follower |
| The own chain's loop; its log's writes | 10; 4 | 42; 9 |
| HTTP/2 and the API, with the frontier watch | 9 | 41 |
| The siblings' sockets; the graph's fsync and the pushed heads; indexes; the scheduler and the collector | 8; 7; 7; 6 | About as a follower |

The median node is a follower, and two thirds of its time are ranges. Halving the own chain and the API on VMs, from 66 ms/s, would leave 0.24 core.

| Structural cut | Gain, ms/s | Why not |
|---|---|---|
| Each sibling verifies a third of the signatures | 29 | P2 has every node verify what it exposes, and one faulty machine would poison all three |
| Own framing for appends in place of HTTP/2 | About 8, [estimated](append-costs.md) | A second protocol for 3% |
| An own Raft core | About 6, [built](append-costs.md) | Consensus code of our own for 2% |
| Three pushes of heads per tick instead of five | 5, [built](pushed-heads.md) | 3 ms at the last node |
| No bare ACKs on polled links | The read's ACKs are 1 in this profile; the rest is the tunnel's | Only with an MTU above a tick's frame |
| No third copy between siblings; the scrub's reads; one write of the journal per second | 2; 1; 1.5 | Below what VMs resolve, and the first and last weaken a hedge and a repair |

## What stands in the way

- **The median.** Of about 6 ms, the round trip between siblings is 1.7, an fsync through the VM's loop device 1.6, and the tool's timer 0.7. The other 2 are the client, two nodes and their waits for the core, in which no
  switch found more than 0.2. On hosts that withheld 2 to 3% of the median VM it was 6.7 to 7.6 ms, and at 0.7 to 1.5% it was 5.5 to 6.0.
- **The CPU time.** 0.20 needs 60 to 100 ms/s less. All cuts above that keep the promises add up to about 25. What remains is fewer ranges or longer ticks, which [cost visibility](cold-caches.md).

## Wrong guesses

- That the leader's and the follower's fsync in a row cost a follower's append a millisecond. Ending that wait gained 0.1.
- That the postponed yields follow single stalls, so that a larger allowance would gain as much as no rule. Probably the slow VMs wait for over a quarter of the time throughout.
