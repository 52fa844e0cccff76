# Hedged subscriptions, and second entries

## Problem

A block crosses a node or two of every organization, so its last arrival waits for the worst of several hundred events: a node that stalls for 10 to
100 ms, or a lost packet that holds up a link for over a round trip. Failover moved the routes once a frame was 60 ms overdue, to the neighbor that was
next nearest to the creator. Between regions that was often another long link, so it took as long as TCP's own repair.

## Method

`experiments/mesh-latency` runs the product's replicas in simulated time, without CPU time: 80 organizations of degree 13, of which 14 publish. Times
count from the publication until two nodes of the last organization have the block, p50 / p99 in ms, one run each. Stalls are log-uniform from 10 to
100 ms, and take 2.5% of the median node's time and 13% at the 90th percentile, as on the test VMs. A loss delays a link by a tick and 1.25 round trips.

## Stalls, at 40 ms between all organizations

| Variant | Last organization | Bytes between organizations | Their packets |
|---|---|---|---|
| No stalls | 121 / 134 | 0.96 | 1.02 |
| Failover at 60 ms | 150 / 225 | 1 | 1 |
| Failover at 20 ms | 149 / 224 | 1.06 | 1 |
| A hedge as soon as a frame is 10 ms late | 146 / 221 | 1.06 | 1.3 |
| The same, kept for a second | 128 / 198 | 1.85 | 2.1 |
| A penalty for stalls ([stalling-nodes](stalling-nodes.md)) | 139 / 210 | 1 | 1 |
| The same, with standby links at a cost of 15 | 134 / 205 | 1.15 | 1.33 |
| The same, with that hedge | 133 / 202 | 1.18 | 1.4 |
| **Two entries** | **118 / 162** | 1.57 | 1 |
| Two entries, also on standby links | 114 / 150 | 2.1 | 2.6 |
| Three entries that do not feed each other | 123 / 170 | 2.7 | 2.8 |

Advertisements are 40% of the bytes here, so two entries cost about 1.9 at the full load.

**No hedge can remove this tail.** It takes a tick to notice, a round trip to ask and a tick to read, about 80 ms, and the stalls end within 100. A second
sender that waits for a missing acknowledgement needs the same round trip. Avoiding the nodes that stall most lowers the median, but among 150 relays that stall 1%
of the time, one is always stalled. Only a copy that is already on its way helps. Parity across the three links would cost 1.5 copies instead of 2, but each of
the sender's nodes would have to wait for the others' ranges; it was not built.

## Loss, between six regions

Ticks of 10 ms. Without loss, the last organization takes 151 / 195, and 149 / 168 with [regional peers](regional-peers.md).

| Variant | 0.1% | 1% |
|---|---|---|
| Failover at 60 ms | 183 / 403 | 330 / 495 |
| The same, with regional peers | 160 / 408 | 307 / 498 |
| Hedges | 158 / 295 | 237 / 409 |
| Hedges, with regional peers | 151 / 276 | 195 / 399 |
| Two entries, with regional peers, two runs | 147 / 192; 147 / 211 | 181 / 365; 199 / 389 |
| **All three** | 147 / 171 | 160 / 296 |

The other remedies lost by argument. A lower retransmission timeout does nothing, since the next frames reveal a loss long before it. BBR is
[already used](regions-and-loss.md) where CUBIC cannot carry the load. Datagrams would spare the other creators of a link, but the lost range still needs
a second path, and they need a second transport with its own congestion control and encryption.

## On 495 VMs

`steady-165.json` at `df1ed4b3` with `experiments/mesh-latency/entries.patch`, on a slow set of VMs; p50 / p99 in ms.

| Variant | Last organization | Last node | Node, CPU ms/s | Bytes per block |
|---|---|---|---|---|
| Bare relay, two runs | 181 / 296; 204 / 338 | 205 / 525; 254 / 608 | 162 | |
| One entry, two runs | 205 / 376; 276 / 1,868 | 366 / 660; 880 / 3,141 | 298; 301 | 60 |
| **Two entries**, two runs | 189 / 306; 202 / 334 | 384 / 712; 593 / 1,286 | 306; 306 | 114 |
| Two entries, also on standby links | 203 / 345 | | | |

Earlier runs had shown no gain, but then a second copy was hashed, and nodes polled their siblings. The 1,868 ms came from one starved VM, which
[had a further cause](stalling-nodes.md). With 36 processes on one machine, each stopped 3% of the time for 10 to 100 ms, the last organization took
134 / 249 and 134 / 240 with one entry, and 125 / 218 and 121 / 202 with two.

**Two entries are the default.** They buy 40 to 70 ms at the p99 for 54 bytes per block, which is 19 Mbit/s per organization at the peak. The workloads' limits on
bytes rose by one copy. The price is highest on a line that suddenly carries less than two copies. A node drops its second entry about 0.5 s after that, but the queue has to drain.
In `slow-member.json` with two real organizations on four cores, the longest acknowledgement was 1.3 to 3.7 s in five runs, against 0.9 to 2.3 in four with one entry; the limit is 2.
[full-line](full-line.md) has the cause and the fix. A second entry that starts only after stalls or losses were seen would spare clean networks its cost, and was not built.

## Design of the hedges

- **A hedge is a second subscription, and moves no route.** Failover changed the advertised distances, and so moved the subscribers' routes too.
- **It starts when it would beat the parent.** The parent needs a round trip of its own link, or as long again as it has been late. A hedge must save half of that round trip.
  So a near peer is asked after 12 ms, and a peer as far as the parent only after 50 to 70, about as before. Standby links count, which gives each node 20 candidates instead of 7.
- **It prefers a peer that cannot be a subscriber of this organization**, by its distance.
- **Lateness is measured by the sender's clock**, since a link with a queue delivers frames regularly but late. That found [bug 830](bugs/830-stall-within-a-step-feigns-queues.md).
- After 0.5 s the routes leave the parent, with a backoff.
- **Hedges take at most 15% of the creators' time**, and none runs while most links are late. With 24 real organizations, the first versions had a p99 of 720 to 1,166 ms, even without
  loss, against failover's 354 to 424. We first blamed CUBIC. More probably, each hedge made another standby link tick, until the benchmark's router, which had one queue, fell behind. The budget and
  a router with several queues came together, so that cause is not established; a full line would act in the same way.

One real organization in the smallest region of `six-regions.json`, with one entry, regional peers, real TCP and speed 1; visibility p99 and maximum, one run each:

| Loss | Failover | Hedges |
|---|---|---|
| 0 | | 260 / 312 |
| 0.1% | 270 / 564 | 269 / 437 |
| 1% | 431 / 688 | 272 / 526 |

Twelve real organizations, with loss on every hop, had a p99 of 246, 330 and 475 ms at 0, 0.1 and 1% with failover, and 270, 273 and 399 with hedges.
