# Why a node with half of its core was hundreds of milliseconds late

## Problem

On [495 VMs](lean-on-495-machines.md), the last nodes were those whose hosts withheld 23 to 47% of their time. On the path to them, 102 ms went from the read to the
verification, and 66 to hops between siblings. And an organization with 12% of its cores fell [11 s behind](slow-node-serves.md).

## Method

One organization among simulated members at 45,000 blocks/s, on a shared machine. [steal.py](experiments/stalling-nodes/steal.py) stops one node for 10 to 100 ms at a time; unlike a `throttle`
fault it leaves the node among the observers. A VM needs about twice the node's own CPU time, so 25% of a core here resembles 50% there, and gave the same table. The **excess** is the mean
time by which that node exposes a block after the median node. The limit is the rest of the stall in which a block arrives, about 20 ms at 25%, plus 7 ms of work and fsync. One run per cell unless it has several.

## One slow node

| Excess in ms; the last node's p99 | 25 to 27% | 45% |
|---|---|---|
| Before | 88; 412 and 82; 349 | |
| **The tick reads the siblings' sockets first** | 54; 301 and 78; 350 | 38; 284 |
| **Also no special case for a saturated node** | 74; 395 | 24; 232 |
| Instead, follow the siblings only between fsyncs | 63; 403 | |
| All changes below, later, with a second P from a delay of 50 ms | 37; 275 and 38; 276 | |
| **With one P** | 36; 257 and 34; 249 | |
| Rejected: also yielding to the poller within ticks | 35; 262 and 34; 260 | |

**The cause was the order of wake-ups.** After a stall, the tick's timer fired before the links' goroutines had read the siblings' sockets. The tick found nothing. The backlog was read after
its fsync, and then waited for the next tick, since a saturated node did not follow its siblings. Mostly the next stall came first. So half of all ranges paid for two stalls. On a VM the
packets are still in the tunnel at that moment, so both remedies are needed. The machine's speed varied by 40% between the rows.

| Further change | Its own gain |
|---|---|
| The share of stalls adds to a node's distances, 1 ms per 0.5%. A tick that a sibling starts counts as late too | 80 simulated organizations with the VMs' stalls, two seeds: the last organization's p50 / p99 from 145 / 213 and 143 / 216 to 138 / 209 and 138 / 207. Twice the penalty: 140 / 212 and 140 / 214 |
| A slow node tolerates the lead that its queues explain | After 2 s at 5% of a core, the longest visibility was 1.1 s; without it 2.0, and before all changes 2.4 |
| An overloaded node lets its fsync end before its next step | All three nodes at 20%: the fsync's part from 52 to 36 and 20 ms |
| A second copy of a range is neither hashed nor verified | Not timed. Two copies in one tick had both been verified |
| [Signature tables](signature-tables.md) | A tenth of the node's CPU time |
| A range's price without passes over its bodies; no codec per message | About 4 ms per second, within the noise |

## Forwarding before verification

A parent's range goes to the siblings as soon as it is hashed. Only a range that continues the chain does, since the node will verify that one and close a forger's link. So a forger
spreads one step's bytes to two siblings per connection, and delays its subscribers as its silence would. Siblings no longer close their link over a signature.

| Two runs each; mean ms at the last node, with about 96 and 107 before the organization | Idle cores | All three nodes at 60% |
|---|---|---|
| Verify first | 103.4; 103.2 | 153.4; 155.6 |
| **Forward first** | 102.7; 102.2 | 145.4; 150.2 |

It also lets an entry merge the ranges that only siblings take. Between organizations it stays out: nobody could blame the forger.

## A whole organization on 12% of its cores

A first profile blamed packs. The timeline showed other things:

1. **The leader's loop had a growing queue.** Once saturated nodes ticked early, each publication ran a tick of 200 ms, and an fsync's end waited behind them all: one fsync per second.
2. **Failovers between equally slow siblings** brought 35 to 50% of the ranges twice.
3. **Ranges are marginal at 12%, and packs are not.** Even fully merged, ranges cost about 100 of the 120 ms per second, and packs 65. So a node stayed live until it was 2.5 s behind, and then
   repeated its pending set in packs. In packs alone it is 0.6 to 1 s behind.
4. **Its delay falls in packs**, so a threshold with hysteresis flapped, with 3.5 s at each return. It now returns only when packs keep it within a third of the live gap for 1.5 s.
   Standby links do not count for that: their advertisements are half a second old, and hid the lag.
5. The first packs of each fetch had 4,500 blocks and 300 signatures, and fetches back to back shrank until signatures filled the time, with a queue of packs at each sibling. A starved node
   now asks for one pack per fetch, pauses for half of the fetch's time, and keeps the role meanwhile. The longest visibility in packs fell from 2.4 to 2.9 s to 1.8 to 2.1.
6. **A sibling's socket had 128 KiB**, since the kernel sizes it for the round trip. Two throttled nodes then transferred only while both ran: 8 MB stood in the sender's queue, and the siblings idled through a catch-up.
7. Between two relayed packs lie a few own ranges. Each such part took a job, and so several turns of the entry's busy loop, per sibling. The selection now builds them: at 9% of a core,
   the catch-up took 9.0 s instead of 9.6 (one run each).
8. Building 300 signature tables took a quarter of the node's time in the first seconds. A table now takes a third as long, and is built in proportion to the signatures.

**Rejected: deferring the verification** ([patch](experiments/stalling-nodes/deferred-verification.patch)). A slow node kept ranges that could not commit yet unverified, to merge them in a later step. At 20% it saved
a tenth of the signatures and no time (mean 352 against 345 ms), and at 12% it still did not keep up. Its gain lies between 13 and 17%, where packs serve.

## Together

`390d714a` against `ba462256`, which has the other changes of the live path too, alternately, with one node at 27%:

| Three runs each | Excess, ms | The last node's p99, ms | From read to verified, ms |
|---|---|---|---|
| Before | 78, 76, 82 | 347, 345, 382 | 38, 35, 35 |
| After | 43, 40, 50 | 270, 264, 345 | 12, 12, 12 |

| `starved-member.json`; limits in parentheses | Longest visibility before the partition, s (3) | Catch-up, s (10) | After it, s (3) |
|---|---|---|---|
| Organization 150 alone, on the shared machine, just before `7582aae0` | 2.1 | 7.3 | 2.2 |
| Both organizations on four shared cores, `9c5f01b8` | 2.6 | 9.9 | 2.0 |
| `7582aae0`, three runs at once on a 32-core VM | 1.7; 2.2; 2.7 | **15.9; 13.0; 18.0** | **6.7; 3.3; 5.7** |

The last row was not reproduced: at 9% of a core, the shared machine still catches up in 9 to 10.5 s. The throttle probably leaves less there, and the three runs shared a disk and a host.

## On 495 VMs

`df1ed4b3`, on a slower set than before, with the changes of the append path and the hedges; p50 / p99 in ms, one run per figure.

| | Last organization | Last node | Node, CPU ms/s |
|---|---|---|---|
| Relay | 181 / 296; 204 / 338 | 205 / 525; 254 / 608 | 162 |
| `e5fe6420` | 354 / 577 | 646 / 1,292 | 350 |
| New | 205 / 376; 276 / 1,868 | 366 / 660; 880 / 3,141 | 298; 301 |
| New, with two entries | 189 / 306; 202 / 334 | 384 / 712; 593 / 1,286 | 306; 306 |

The last nodes had lost 40 to 55% of their time, and were idle for 5 to 13%: they are saturated, with 210 to 250 ms per second for the node and 140 to 190 for the kernel and the tunnel.
On the path to them, 89 ms still go from the read to the verification, 55 to hops between siblings and 67 to the fsync.

**In the second run a slow node delayed its whole organization for 10 s.** It had lost 66% of its time and took packs, and its healthy siblings carried only 1,600 of 2,700 ranges per second. The code
allowed this: a slow node can fetch from a peer, and siblings suspended their subscriptions while one of them received a backlog from outside. Now a node
does not suspend for a sibling that is behind it. That cause is inferred; the run had no debug log, and one node at 7% of a core did not reproduce it. A slow node also takes one copy of each range instead of two.

**Withdrawn:** forbidding a slow node to fetch from outside while a sibling is ahead. No test showed a gain, and one showed that siblings which advertise but do not serve then held it up for several timeouts of 8 s.

## What stands in the way

- **The slowest VMs are saturated**, and the replica's profile is flat. Of its 130 ms per second on an idle core, signatures take 30, sockets 25, the log 15 and hashes 12. No other function has 5: the rest is cache misses
  on the state of each creator, at about 2,750 ranges per second. Only fewer ranges or packets would lower it much.
- **A starved catch-up** takes 2.3 s for the handshakes, 0.6 µs per block at the entry, and 1.5 to 2 s more at its siblings. A quarter of the 0.6 µs is hashing. Ticks and the own chain take a fifth of the node meanwhile.
- A slow node's peers are not taken over by its siblings' standby links; that gained 5 ms in the simulation, for a third more packets.
- The pause of a starved node and the tiny parts have no test of their own.

## Wrong guesses

- That a slow node should tick less often. It should tick as soon as it runs, because it will soon be stopped again.
- That elastic ranges could replace packs for starved nodes. What remains per range after merging (decoding, a hash per copy, TLS in both directions) is too much.
- That the mean processing delay finds the relays that matter. The last organization follows the rare stalls of all of them, and even their share gains only 6 ms.
