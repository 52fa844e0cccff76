# Why a healed partition stalled nodes

## Problem

On 495 one-core VMs at 45,000 blocks/s, commit `92605c6` did not recover from `split-165` within the run. At 57 nodes the
replica's loop stood still for 2 to 27 s. Nothing was logged, since the stall report ran on that loop, and its polled links
closed as silent. Profiles and traces showed three causes:

- **The gate**, with 88% of the stalled time. The first range of each creator searched all pending ranges, in each pass,
  and hashed stored targets again. A search that exceeded `max_group_bytes` left no record, and so was repeated.
- **Echoed fetches.** A response continued along its server's log, against the frontier in the request. Asked for a few
  own blocks, a returning node added the 900,000 that it was fetching: to 175 nodes for 8 s, at up to 31 MB/s.
- **References that waited for a sibling**, together with the rule that a node waits for its siblings.

## Prototypes

One run each on the same VMs, with an incomplete content audit.

| `split-165` | Stalls over 2 s | Last node's catch-up |
|---|---|---|
| Unchanged | 73 | Not within the run |
| A first search by sequence, whose failure all creators share | 0 | 9.1 s |
| Also bounded fetches, no wait for siblings, and no constant delay for lag | 0 | About 7 s, except for one node; two VMs were lost |

| `return-165` | Catch-up, s | Longest append, s | Bytes per block, p99 |
|---|---|---|---|
| Unchanged, two runs | 7.7; 9.7 | 5.3; 3.1 | 229; 241 |
| Bounded fetches | 5.5 | 2.9 | 86 |
| Also no wait for siblings and no constant delay | 5.5 | 0.5 | 90 |
| Those, with packs for gaps over 1,024 blocks and frozen routes | 6.9 | 0.4 | 105 |
| Those, with a copy from outside for every node | 10.9 | 0.6 | 200 |

Keeping the subscriptions and filling only the gap with packs saved bytes (71 against 93 per block), but slow nodes could
not carry both streams: 8.0 against 5.5 s on 180 VMs.

## Decision

- The prototype's search still visited the whole pending set in each drain. The gate instead finds strongly connected
  components, and each keeps its progress. Only a queue's first range can start a component, so a drain without arrivals
  costs one check per creator. A drain commits about 4 MiB at most.
- A response to another organization ends at a log position. A limit per creator, as in the prototype, would miss a
  creator whose first block arrives later. Every response skips what its requester has advertised since.
- A watchdog outside each loop logs a step of over a second with its stack. A link with unread bytes is not silent.

With these, and still with the wait for siblings, one run of `split-165` on 495 VMs logged no step over a second. Two
nodes stopped advancing, for 2.4 and 2.6 s, and both were waiting for their siblings. Bytes per block over the whole run
had a p99 of 95, and of 72 in `return-165`. Both audits timed out, so the runs are formally invalid.
[The simulated CPU](simulated-cpu.md) continues from here.
