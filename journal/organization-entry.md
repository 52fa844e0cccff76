# Routing by trial, and one entry per organization

## Problem

Each of 900 nodes needs each block once, quickly, also when a neighbor dies, stalls or lies. The byte budget is 64 per block per
organization, and a block with its share of pointers and signatures already takes about 50.

## Decisions

**Subscriptions move by trial.** The plan was to repair from a neighbor that is ahead and to return to the best parent later. That
return is where a liar wins: it advertises distance 0, attracts the subscription again and withholds again. Now the old parent is kept
until the new one has delivered. One mechanism serves repair and route changes, and a lie costs a duplicate instead of a delay.

**A pointer counts as an advertisement.** A neighbor sends only what it has committed, so a pending range proves that its sender holds
everything that the range points to. The plan said that a missing predecessor must never move a subscription, for fear of churn. With
trials it moves only if the parent is over the repair delay, then 50 ms, plus a round trip late. The runs below had no repair at all without faults.

**Standby links instead of link takeover.** Handing a dead node's links to its siblings needs agreement between two organizations.
Keeping all three links open, two of them at one advertisement per second, needs none. It costs 13 more connections per node.

**Packs share the link.** Separate connections would have doubled their number or put a handshake into every small fetch. A second
lane keeps live frames ahead of packs. The price is that one TCP connection limits a catch-up.

## Single against redundant entry

Simulated: production replicas, 100 organizations of degree 10, 40 ms round trips, 10 ranges of 15 blocks per creator per second, 6 s, no CPU
time, a step every 10 ms with a write on every link. Latency runs from publication, so up to 100 ms must be added. One run each.

| Variant | Last node p50 / p99 (ms) | Bytes per block from outside | Frames per node per second | Repairs |
|---|---|---|---|---|
| **One entry** | 118 / 133 | 49.1 | 416 | 0 |
| Each node picks its own nearest neighbor (`redundant_entry`) | 117 / 130 | 71.9 | 453 | 0 |
| One entry, 5 ms steps | 91 / 99 | 49.1 | 608 | 0 |
| One entry, a node stalls for 100 ms every second | 118 / 165 | 49.2 | 416 | 228 |
| One entry, ten such stalls per second | 123 / 217 | 50.2 | 417 | 5,012 |
| One entry, a node stalls for 1.5 s every second | 119 / 263 | 50.3 | 417 | 2,624 |

Stalled nodes are not counted as observers. Redundant entry gains 3 ms for 46% more bytes, which breaks the budget, so it is a setting that is off.
A stall of any length costs the other nodes about 130 ms, and copies per block stayed within 1.002 with no fetch in any run.

## Wrong guesses

- The first gate rechecked all pointers of a blocked range at each retry. That looked free, and was, until a reference missed the hash ring and
  each check rehashed a stored range.
- Restoring a corrupted range by creator and sequence cannot name a fork branch. The request now carries the block ID.
- One file per membership document lost their order, which a change of governors makes significant. They now share one file.
- The 5 ms step looks best above because the simulator has no CPU. On real one-core machines the opposite held: see
  [one-core machines](one-core-machines.md).
