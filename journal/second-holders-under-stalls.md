# What the last organization waited for

## Problem

On [495 VMs](tailing-on-495-machines.md), up to two fifths of the nodes tailed at some time, and the last organization's p99 was 470 and 577 ms, against 496 and 318 without tailing.
That run's raw results were gone, and 21 VMs have too few organizations with two unlucky nodes to show the effect.

## Method

[A simulation](experiments/tailing/stalls_test.go.txt) runs 240 real replicas on one-core machines whose hosts withhold time: 3.5% of the median one and up to 56%, varying from second to second,
in stalls of 3 to 45 ms, with one in 50 of up to 480. Signatures, blocks, frames and fsyncs cost what they do on the VMs, and a stall interrupts a step. Twenty creators stand for 165, the leaders are fixed, and there is no Raft.
Without any fitting, `1df5a969` took 509 ms to the last organization there and 890 to the last node, and 35% of its nodes tailed.

The **limit** lets each node take 2 ms for a block that arrives when the median node exposes it. An organization's is that of its second node, since a block needs two holders.

## Causes

1. **One stall cost a node its redundancy.** A stall of 0.2 s lifted its processing delay over the thresholds for a second or more. It then dropped its second copy and its hedges, and moved its routes. During a sibling's next stall, only the third node got new blocks.
   This was in nearly every dump of a late organization, and predates tailing.
2. **While a tailing node's source stalled, a block had one holder**, for 0.3 s and two rounds.
3. **One stall started tailing**, so a third of the nodes were exposed to 2.

## Design

- A **sustained delay** counts no tick above 80 ms and none for more than an eighth. Only that starts tailing, or costs a node its second copy, its hedges or its routes. Tailing saves CPU time, which shortens no stall.
  The deadlines and the test for congestion still follow the plain delay, which does explain a queue.
- **The third node reports a late source** in `Pace.HasLateSibling`, after 25 ms, and the tailing node moves to it at once. The tailing node could not tell its source's stall from its own.
- A second node of an organization tails only from 35 ms.
- **A round starts when the last pack is stored**, at once and not at the source's next fsync. Before, two packs could be unstored.
- Ticks that are late themselves are no evidence of late links, which cost the second copy for 10 s. The simulation has no packet tunnel and shows no gain from this.

| Mean of four seeds, p50 / p99 in ms | Last organization | Last node | Nodes that tailed, of 240 |
|---|---|---|---|
| Seeds 1 to 4: before | 201 / 509 | 482 / 890 | 85 |
| Sustained entry with a cap of 60 ms, and the report of a late source | 185 / 460 | 485 / 955 | 14 |
| Also keeping copies, hedges and routes (and the first variant below) | 176 / 346 | 505 / 957 | 15 |
| One unstored pack instead, and a cap of 80 ms | 177 / 338 | 465 / 805 | 23 |
| Limit | 131 / 243 | 351 / 578 | |
| Seeds 5 to 8, not used for any choice: before | 204 / 519 | 491 / 985 | 79 |
| **After** | **182 / 392** | **467 / 813** | 25 |
| After, without the report of a late source | 184 / 452 | 471 / 880 | 25 |
| Limit | 132 / 228 | 350 / 579 | |

| Rounds, with six slow nodes among quiet ones | Last node |
|---|---|
| Further packs during a stall, at doubling intervals | Worse by 20 ms at the median in the table above |
| Two unstored packs; also starting on the receipt; also twice the interval | 280 / 694; 290 / 719; 298 / 725 |
| **One, starting on the receipt** | **258 / 657** |
| Also a fixed interval of 15 ms; an exit only below 6 ms; an entry at 20 ms | 258 / 684; 254 / 644; 254 / 667 |

On 21 VMs, with a real-time process on one node in each of four organizations, nothing differed beyond the hosts' own noise. The last node's p99 in four runs each was 213, 214, 248 and 650 ms before, and 216, 240, 267 and 401 after.
A node near the threshold now takes 2 to 3 s to tail again after it has tried ranges.

| Rejected | Result |
|---|---|
| No yields to other goroutines and threads while a tailing node verifies | From read to verified 11 ms instead of 20, and the fsync 15 instead of 8. On those VMs 216, 301, 354 and 374 ms |
| No longer deadlines after a single stall | 344 against 338 ms at the last organization |
| Serving subscribers until they have another route | Not built. A node has had a penalty for a while when it starts, and the second entry covers the rest |
| Trusting the sibling's signatures | Not built: P2 requires each node's verification |

## Catch-ups on slow nodes

A node on 12% of a core has 120 ms per second, of which ticks and the own chain take 45 and the new blocks 30. So every millisecond counts about three times. In six seconds of a catch-up, the node that fetched from outside spent 913 ms, and its siblings 576 and 693.
Of the 913, hashes and decoding took 210, **first touches of memory 98**, **signature tables 59**, signatures 55, ticks 111 and handshakes 39. The links were open 0.4 to 0.6 s after the partition, so dialing is not what takes long.

| Change | Its own effect |
|---|---|
| No tables during a backlog. A slow node keeps a window of 8 MiB and one decoded pack. A pack leaves the cache once both siblings have it. The log's buffer grows in one step | Together, one run each: 7.5 s instead of 9.4 (whose simulated members were late), and 42 to 75 MB of new memory per node instead of 62 to 137 |
| A slow node leaves the fetch from outside to a faster sibling. Otherwise only the node indexes and the leadership decide | A test only. In two runs before, the slow node lost that race anyway |
| A tailing node keeps its source during a backlog, which no longer passes for a flood | One node at 30%, after 20 s: 4.0 and 4.6 s, against 4.2 to 4.8 in five runs |
| A starved node returns to ranges only below a sustained delay of 25 ms. The one that fetches is never far behind, and tried them every few seconds | Longest visibility 1.9 to 2.4 s in five runs, against 1.7 and 2.7 |
| It also defers tables and background work | 1.6 to 2.0 s in three runs |

| `starved-member.json` on an idle 32-core VM, whose first run has untouched memory; limits in parentheses | Longest visibility before the partition, s (3) | Catch-up, s (10) | After it, s (3) |
|---|---|---|---|
| `a4490b10`, at half the rate of ranges | 2.7; 2.0; 2.1 | **11.8**; 7.1; 7.8 | 2.5; 2.0; 2.2 |
| `d0503ad0`, without the last two changes | **3.2**; 2.0; 1.8 | 7.3; 6.2; 5.9 | 2.0; 1.9; 2.0 |
| **`3258971c`** | 1.9; 1.7; 2.2 | 8.9; 6.3; 6.0 | 2.1; 1.6; 1.6 |

`coalition.json` passed three times at those two commits, with a p99 of 339, 406 and 360 ms, and `forks.json` twice.

**Relaying packs before their verification** is not built. It would save the siblings one pack's time at the first node, about 0.7 s, and a forger could then cost all three nodes a pack each.

**Tailing and starvation stay two mechanisms.** A tailing node has one source, which it trusts to deliver. A starved organization has only peers, which may withhold, so it needs the catch-up's hedged fetches.
They now share the sustained delay.

## What stands in the way

- **Two stalls at once.** In most of the remaining late blocks, two nodes of one organization were stopped for over half of the time. No routing helps there, since the block needs two holders.
- **The slowest node is stopped for three quarters to nine tenths of its slowest blocks' time.** It is within 1.4 times its limit in the simulation.
- **A tailing node's fixed costs did not fall**: 150 ms per second at 28% of a core, where a healthy node takes 240 to 270. Signatures are a fifth, the own chain an eighth, and nothing else a tenth.
  Of its 650 TCP segments per second, 340 belong to the packs and heads, 180 to the peers' advertisements and keepalives, and 70 to Raft.
- A member whose only path leads through a tailing node is still 2 s late.

## Wrong guesses

- That the organization waited for new routes when a node started to tail. It waited for a second holder.
- That packs waiting in the socket help a node through a stall. They are stale by then, and each costs a signature per creator.
