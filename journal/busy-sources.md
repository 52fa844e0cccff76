# A catch-up from sources that have no CPU time to spare

## Problem

The simulator predicted 3.1 s for `split-165.json` and 4 s for `return-165.json`. On 495 one-core VMs, at `6f1a320`, they took 7.8 and
10.5 s. Those VMs were 0.66 to 0.69 busy at the median before any fault.

Event traces showed returning nodes that were idle. A source's loop turn took 30 to 200 ms, and two packs need three turns. So each
fetch received about 4 MB in its first 2 s, while live traffic added 5 MB. That also held for the second and third fetch of a catch-up,
each of which started again from a window of 1 MiB. A peer that had itself been away, with a lead of a few blocks, often went first.

## Method

63 one-core VMs ran one organization of `return-165.json` and its 20 peers, beside simulated members. Four of them were cut off for
20 s and missed 900,000 blocks. A run costs 1.5 core-hours, against 60 with the start of 495 VMs. Times vary by a second or more between identical runs.

| Change | Catch-up, last node, s | Note |
|---|---|---|
| Start, with the two busiest of the 21 among the four | 19.2 | |
| A first window of 8 MiB | 15.8; 12.0 | The other three resumed their subscriptions after 5 to 9 s, not 9 to 15 |
| Later code with that window; with the leader's [rounds spaced](append-rounds.md) again | 9.8, 9.5; 9.0, 7.0 | The median VM was 0.71 busy; 0.68 |
| Start, with four ordinary members and [bounded replays](catch-up-modes.md) | 7.7 | Visibility p99 10 to 15 s after the heal: 2.1 s |
| The window, renewals, and peers with a short lead last | 6.6, 6.3 | 2.5 s, in a run whose appends then stalled for a second; 0.5 s |

Renewals and the order of sources were not measured by themselves.

## Decision

- **The first window is the size of the gap**, from 1 to 8 MiB. A constant 8 MiB failed `TestImportedForksAddLittleToACatchUpAndAFrontier`:
  the three nodes fetch a small gap independently, and a cancelled fetch wastes its window.
- **Credit renews the request** while the source is a backlog ahead. A response still ends at a frontier that its requester asked for, so
  a node that lacks a few blocks gets no backlog echoed.

## Wrong guesses

- That long ticks at the sources came from disk reads. Timers around each stage showed 3,000 to 6,000 reads a second for old pointers, in 40 to 180 ms.
  Most of a saturated second was the ordinary verification, at twice its usual duration because other threads shared the core.
- That appends in a catch-up wait for Go's processors. Four instead of two changed nothing beyond the noise. Traces showed references that
  waited 100 to 350 ms for a second holder, and the sequencer's loop standing for 30 to 60 ms during the commit of a pack.
- That six VMs, whose sources are simulated, would do. They reproduced the receiver's CPU time, 1.5 s for 900,000 blocks, but none of the above.

## Result on 495 VMs

At `0e522b3`, with complete audits, the last node caught up after 6.2 s in split and 6.4 s in return, against a limit of 6. The VMs were
0.64 to 0.68 busy at the median. In split the last node was also the last for 31% of all sampled blocks. In return, two nodes had
one step of over a second, while they read messages during the partition. The results of the scaled `uneven-300.json` were not collected.

## 13 million blocks on small VMs

`catch-up-under-load.json` on 30 VMs took 25 s. The three receiving VMs were never idle, and their windows were full, so neither the source nor the link limits it.
Samples of the whole middle VM, in percent; its host withheld a further 15% of the time:

| Hashing blocks | Zeroing new pages, half for the heap and half for the page cache | Decoding, copies, signatures, TLS and the rest of the node | The VMs' tunnel | Load generator | Writeback |
|---|---|---|---|---|---|
| 15 | 15 | 39 | 17 | 6 | 4 |

No other function exceeds 4%. 10 s would need the node's own share to fall to a seventh.
Six runs that were to measure the [faster hashing](ceiling.md) there are invalid: the sources had not loaded their history by the start.
