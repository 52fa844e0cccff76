# Siblings push their durable heads

## Problem

A node shows a block only once a sibling holds it ([read-barriers](read-barriers.md)). Reads and watches asked with `HolderQuery`,
tips and references with `PointerQuery`, each with its own retry timer, and the frontier watch had a third path over advertised
sequences. On 495 VMs this was the largest wait on the way to the last node: 147 ms ([time-on-495-machines](time-on-495-machines.md)).
A whole response waited for its slowest creator, and a query waited in the slow sibling's loop, then for its retry.

## Design

After each fsync a node sends `DurableHeads`: the main head of each changed creator, by hash. `graph/quorum` intersects each
sibling's heads with its own. The store keeps its chains in the order of their last change, so all of this costs per changed creator.

| Case, per creator | Confirmed by |
|---|---|
| The sibling's head is at or below the own | Its hash, from the ring of recent hashes |
| It is above, and the own head was pushed earlier | That earlier push. A lagging node keeps 64 per creator |
| It is above, and this node has appended it but not synced | The committed view: the durable head is its ancestor |
| The own head lies between two pushed ones, or the sibling's is no longer in memory | A **round**: one `HolderQuery` for a fixed intersection |
| Either node has forks, or they hold different branches | `HolderQuery` for the blocks that a caller waits for, repeated when the sibling pushes that creator |
| The sibling speaks version 4 | Its `FrontierAnswer`, polled after each own fsync, stands in for a push |

- **The shared frontier grows by whole intersections.** Two causally closed sets have a closed intersection, so a frontier watch sends
  it as it is. A creator that one round finds on different branches is left out until its next push, and delays no other.
- **A round is a snapshot.** A lagging node never has all its current heads confirmed at one time. A round also ends when later pushes
  confirm it, since the answer can sit behind seconds of ranges. Without a waiter there is one per second, because the siblings read a
  lagging node's heads from disk.
- **Packets.** A push joins the next tick's frame if the receiver has had no waiter for 2 s, or the third node has already pushed the same heads. Otherwise it has its own
  packet, since waiting for the frame costs most of a tick.
- **The frontier barrier** still takes a round trip, but its answer no longer lists all heads: the sibling pushes its changes and sets a flag.
  A node keeps the pushed heads that it is not known to hold. At 100 decisions/s the busiest node's input fell from 6.1 to 4.3 MB/s (one run each).
- **Tips** come from confirmed heads, with no message. **References** still ask one sibling once: a revocation that a client has seen must
  refuse them, which only a round trip after the request can show. Their repeats now wait for pushes.

## What a push must not do

A query is answered after the asking node's fsync. A push can precede it, and be used long after.

- The admission is read after the own heads, at each use. A node that has since promised to work only with the third confirms nothing.
- Pushed hashes end with their link, and with any change of the admission. The sibling may have lost its disk and recovered through the
  third node while this one still sees the old link.
- A sender pushes only while it counts the receiver, which it checks after reading its heads.

## Options

| Option | Why not |
|---|---|
| Sequences without hashes, for creators without a known fork | An equivocator gives each node a branch before anyone has a proof |
| Confirming each creator by itself, without rounds | The watch's heads would not be causally closed |
| Pushing every range's end | A lagging node needs the round anyway, after packs and merged pushes |
| A lease on the siblings' documents, to spare references their round trip | It would make a guarantee depend on clocks |
| Version 4 by `HolderQuery` and advertised sequences | It keeps the old retry timers and the old watch, and advertisements are 100 ms old |
| The prototype's switch-off beside any fork | One equivocator would bring back the old tail for good |

## Figures

`steady-165.json`, one organization among simulated members on three cores of a shared machine, 20 ms ticks, one run each.

| | Before | After |
|---|---|---|
| From durable to readable at the last node, mean ms | 2.4 | 0.9 |
| TCP segments per second on the machine | 9,701 | 8,919 |
| Median node, CPU ms/s (the machine was busier before) | 231 | 192 |

With idle cores and no distance between siblings there was little to gain. On 495 VMs, together with the other changes of the live path, the
wait for the second holder at the last node fell from 147 to 16 ms. The prototype's own gain was from 246 / 386 to 223 / 349 ms at the last organization.

With 300 members, 2 ms between siblings and a frontier watch at each node, two runs each:

| Variant | Durable to readable at the last node, mean ms | Segments per second | The same ms with 22% of a core |
|---|---|---|---|
| A packet to each sibling that lacks the heads | 3.3; 3.0 | 9,594; 9,549 | 65; 75 |
| **Rejected:** only to the next node index, unless the third is late (`experiments/pushed-heads/ring.patch`) | 5.8; 6.5 | 9,183; 9,183 | 84; 76 |
| A saturated node reads its siblings after each fsync | | | 56; 60 |
| **Rejected:** also no yield to other work before a small response | | | 63; 56 |

The ring saved about 5 ms of CPU time per second and cost 3 ms at the last node, which then waits for one particular sibling.

## Wrong guess

That a tip to a barred member's head could start its confirmation when it is selected. An idle chain selects every 5 s, so each batch of 64
heads took two rounds, which the simulator's `TestOrganizationWithholdsTipsThatItsAllowanceCannotPay` showed. The scan that finds a head now starts it.
