# Fetching a backlog from several peers

## Problem

A backlog came from one node of one peer. A busy one-core peer, one on a slow line, or one that reads its archive is slower than the receiver.

## Options

| Option | Outcome |
|---|---|
| Divide the creators among the peers | No part is causally closed, so nothing commits before all have arrived |
| Cut at frontiers from one peer's catalog, as designed | Another peer's ranges cross those limits, and cannot be cut without a signature. Their ends point beyond the interval |
| **Each peer names its own end** | It stops at a segment's end in its own log and announces the heads there. The next request starts from them. Only the ranges across a start repeat |
| All three nodes fetch a third | Not built. Each node must verify everything, so it saves only the relay |

Only the first interval is verified. Up to two more wait with 20 MiB each. A peer that ends before its announced heads cancels the later ones, and is not used again on that link. The pipeline starts only
once the node has waited for its source, so a receiver that is the bottleneck fetches as before.

## Measurements

| What | One peer | Pipeline |
|---|---|---|
| 8 million blocks, three peers with 200 Mbit/s each, twelve nodes on four cores, one run | 11.9 s, 35.1 bytes per block, 219 MiB | 7.1 s, 35.2, 294 MiB |
| `catch-up-under-load`, the other organizations throttled to 45%, three runs | 16.5 s, 20.3 s, no result | 13.4 s, 21.9 s, no result |
| The same without throttling, 17 s long, 32 dedicated cores, data in tmpfs | Not measured | 15.7 s, 16.5 s, no result |

**The goal of 10 s is missed, and the workload has a defect that I did not find.** In the runs without a result, no node of any organization exposed or acknowledged anything. In the others,
acknowledgements took 2 to 5 s. I kept no logs. With one real organization among simulated members, the same backlog took 11.7 s before this change, at 0.65 µs per block and with the nodes 83% busy, and 10.7 s after it: one run each. That new member's first receipts came 0.6 s after its links opened.

My first cut was a job of its own behind the builds, and so took as long as the interval. It is now part of the next selection.

## A regression that was probably the benchmark's

On an idle 32-core VM, at a quarter of its length, `catch-up-under-load.json` took 18 s at `390d714a` and did not finish at `2a60b4bf`, with one entry or two (one run each).
The logs of a local run had failed handshakes and silent links beside nodes that were 85% idle. Its 30 pinned nodes leave two cores to `lacebench`, whose proxy carries every link.

| With seven organizations, two alternating runs | Catch-up, s | Longest acknowledgement, s | Cores of `lacebench` |
|---|---|---|---|
| `390d714a` | 18.1, 11.5 | 6.5, 2.8 | 3.4, 2.7 |
| `2a60b4bf` | 13.2, 11.6 | 3.0, 2.5 | 2.9, 2.9 |

So the product did not get slower where the benchmark has its three cores, and it still misses 10 s. Why the later commit suffers more beside a saturated proxy is not established.
The runs in which nothing was acknowledged were not reproduced.
