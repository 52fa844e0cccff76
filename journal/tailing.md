# A slow node tails a sibling

The rules for the start, the source and the rounds [have changed since](second-holders-under-stalls.md).

## Problem

On [495 VMs](slow-nodes-on-495-machines.md), 99% of the nodes had a block within 330 ms at p99, and the last after 1,200. That node's VM lost 260 to 570 ms per second
to its host, and needs 620: 300 in the node, 60 in the load generator and 260 for its packets.

## Method

One organization of `steady-165.json` among simulated members, at speed 1, on a shared machine whose own speed varied by a factor of two.
[slowvm.go](experiments/tailing/slowvm.go) stops one node for 10 to 100 ms at a time, and takes 120 µs per TCP segment and 40 ms per second from its core.
**That model is too kind to a saturated node**: what the tunnel cannot do in its half of the time stays unpaid, and delays no packet. So the decision rests on 21 one-core VMs.

## What a slow node still did

At a third of a core, it already merged ranges and had lost most subscribers. But it exchanged 1,100 to 1,200 segments per second (a healthy node 2,300): a frame per tick with both siblings and seven peers,
since those stayed subscribed to its own chain, and advertisements. Every node also asked all 20 peers each second whether they hold its chain; it now asks two.

## Design

- **One fetch stays open at a sibling.** After an fsync, the sibling sends what has become durable as one pack, and its heads. The two end at the same blocks, so the slow node
  exposes the pack at its own fsync, with no query.
- **Two packs may be unstored.** One waits in the socket through a stall. Beyond that, the next pack grows, with one signature per creator. The node's delay is also the least time between two.
- **The node leaves the rest**: no routes, not even for its own chain where a standby link exists; no common ticks; an advertisement per second; no own ranges from the leader.
  It reports a delay of at least 25 ms, so the existing rules take leadership, the fast round and the client's appends from it.
- **It starts within half a second**, by a second mean of its delay, to which one stall adds too little. Its delay while tailing says little about ranges, so it tries them, and waits twice as long after a relapse.
- **Only a sibling that is three times faster is a source**, and never one that tails or has no route. Its packs cost that sibling about 12 ms per second at 50 per second.

## On 21 VMs

Seven organizations at `244d2995`, 22 s. A real-time process took 40, 50, 60 and 70% of one VM in four of them, in bursts of 5 to 40 ms. The rows are in the order of the runs; the audit was cut short.

| p50 / p99 in ms | Last node | Last organization | Median node |
|---|---|---|---|
| No tailing | 384 / 2,699 | 151 / 232 | 133 / 212 |
| **Tailing** | 249 / 464 | 155 / 252 | 131 / 206 |
| At least 60 ms between packs | 264 / 488 | 185 / 285 | 142 / 225 |
| Ranges from one sibling, instead of packs ([patch](experiments/tailing/ranges-from-one-sibling.patch)) | 619 / 3,922 | 163 / 293 | 132 / 218 |
| No tailing | 273 / 829 | 162 / 272 | 136 / 228 |
| **Tailing** | 325 / 675 | 148 / 215 | 132 / 197 |
| **Tailing**, with a profile | 253 / 577 | 151 / 224 | 132 / 200 |
| Without that process: tailing; no tailing | 185 / 362; 184 / 393 | 143 / 210; 148 / 236 | 125 / 187; 126 / 203 |

The last node was mostly the one with a quarter of its core. It spent 145 ms per second, the load generator 32, and the tunnel and kernel 67, with 1,700 segments sent against the median VM's 6,000.
Each slow node started tailing once. Two to four others did too, most of them for 2 to 7 s; without the process, one of 21.

## In the model

| Last node, p99 in ms; three alternating runs | No tailing | Tailing |
|---|---|---|
| A third of a core | 298, 285, 272 | 384, 267, 304 |
| An eighth, without the load generator's 40 ms | 540, 668, 470, with 0.7 to 0.9 s unpaid | 626, 602, 756 |
| Segments per second at a third; node's CPU ms/s | 1,090; 106 to 128 | 540; 104 to 131 |

So where the ranges still fit, tailing gains nothing, and its median is 10 to 20 ms later. An earlier model, whose tunnel took its time first, had 6,049 ms at an eighth without tailing.

| Variant, one run each, in that earlier model at 0.33; 0.22 | p99, ms |
|---|---|
| Two unstored packs, half the delay between them | 296; 664 during slow fsyncs |
| One unstored pack | 321; 386 |
| Two, the delay and at least 40 ms | 352; 366 |

## Three slow nodes

| All three at 0.4 of a core | Last node, p99 |
|---|---|
| No tailing | 509, 512, 518, 464 |
| A source twice as fast, kept until it is twice as slow | 1,135, 712, 552 |
| **Three times as fast, kept while it is below 37 ms or 2/3 of the node's delay** | 577, 459 |

Tailing alone shortens a delay by a factor of 2.5. With a factor of two, the node that had just tailed looked fast, and the three took turns. With 0.6, 0.6 and 0.2, the last node took 609 ms instead of 1,069 (one run each).

## An organization on 12% of its cores

`starved-member.json` has no fast sibling, so it still [fetches packs](stalling-nodes.md). Its earlier passes on the shared machine were too kind: `lacebench` ran on the nodes' cores, and a node that it had just continued
kept it from reading the clock, so the nodes got up to 19%. With the tool on a core of its own, organization 150 alone caught up in 10.5 s.

The siblings were 2.4 s behind the node that fetched, and then fetched from peers too. They now ask it at once, wait twice as long before they try a peer, and find its packs cached for 5 s instead of 2.
A node answers no handshake that its dialer has given up, and decodes a pack's extensions in place. These were measured only together: 9.5, 10.2, 10.2 and 7.4 s.

| The whole workload, alone on an idle 32-core VM, at `a4490b10`; limits in parentheses | Run 1 | 2 | 3 |
|---|---|---|---|
| Longest visibility before the partition, s (3) | 2.7 | 2.0 | 2.1 |
| Catch-up, s (10) | **11.8** | 7.1 | 7.8 |
| Longest visibility after it, s (3) | 2.5 | 2.0 | 2.2 |

The first run of that VM failed, probably because its memory had never been touched. Three runs at once had taken 13 to 18 s before.

| Rejected | Result |
|---|---|
| Quiet links during a long backlog ([patch](experiments/tailing/quiet-long-backlog.patch)) | 9.4 and 10.9 s |
| Also the ticks of a tailing node, whenever it is starved ([patch](experiments/tailing/quiet-starved-nodes.patch)) | 11.1 s, and 2.5 to 4.0 s behind before the partition instead of 2.1 to 3.1. Each hand-off waits for a longer tick |

## The burst and the partition of `uneven-165.json`

**Not reproduced.** One organization with a node at 30% in the model caught up 3.6 s after a partition of 20 s and 0.4 s after the burst, and 3.8 and 0.5 s before this work. With 85, 70 and 45%, no node was over 1.7 s behind in the burst.
The earlier code left 2.9 s of the tunnel's time unpaid in the burst, and tailing none, so a VM may gain more. Six real organizations on the idle VM, three of them on 40% of their cores and two
in the partition, took 4.8 and 0.3 s, with a p99 of 245 ms afterwards (one run, whose audit was cut short).

## A flood

`forks.json` passed at `a4490b10`, but `coalition.json` had a p99 of 1,676 ms, against 500. The last node was up to 2 s late in the flood's first five seconds, and four nodes had tailed. A log
puts every creator behind the flood, which subscriptions do not. So no node now tails while one creator adds over 8,192 blocks per second.
With that, one run passed with 433 ms. But one before it had passed too, with 337, so the cause is inferred.

## What stands in the way

- **A tailing node still takes 100 to 170 ms per second**, and its profile is flat: signatures a quarter, decoding and hashing a tenth, the commit and the log a seventh, the reference index a tenth.
  Below a quarter of a VM it is saturated again, and its packs grow.
- A block waits for the source's fsync and round, and meets a stall before its verification and often again before its fsync: 43, 29 and 14 ms on average at a third.
- If the only path from a member leads through a tailing node, that member's blocks take 2 s, until the node fetches from the peer.
- `Pace` still names the lowest rate of ranges for a tailing node, although it merges them.

## Wrong guesses

- That a pack costs the node much less than merged ranges. On an idle machine both take the same; the gain is in packets, and in a cost that falls when the node is late.
- That a node's delay shows its stalls. A leader's publications restarted its timer, and stalls ended its continuous ticks, so it measured 2 ms while it was stopped for three quarters of the time.
- That a fixed delay could mark the recovery. With 3,000 members, a healthy tailing node's maintenance alone took longer.
