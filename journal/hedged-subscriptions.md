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
| Hedges | 158 / 295 | |
| **Hedges, with regional peers** | 151 / 276 | 195 / 399 |
| Two entries, with regional peers | 147 / 192 | 181 / 365 |

## Design

- **A hedge is a second subscription, and moves no route.** Failover changed the advertised distances, and so moved the subscribers' routes too.
- **It starts when it would beat the parent.** The parent needs a round trip of its own link, or as long again as it has been late. So a near peer is asked after 12 ms,
  and a peer as far as the parent only after 50, as before. Standby links count, which gives each node 20 candidates instead of 7.
- **It prefers a peer that cannot be a subscriber of this organization**, by its distance.
- **Lateness is measured by the sender's clock.** The first version ended a hedge at the parent's next frame. With real TCP and 24 organizations, its one run had a p99 of
  1,166 ms against failover's 424: after a loss, CUBIC can deliver frames regularly but late, which the simulation does not model. That cause is inferred.
- After 0.5 s the routes leave the parent, with a backoff.

One real organization in the smallest region of `six-regions.json`, with regional peers, real TCP and speed 1; visibility p99 and maximum, one run each:

| Loss | Failover | Hedges |
|---|---|---|
| 0 | | 260 / 312 |
| 0.1% | 270 / 564 | 269 / 437 |
| 1% | 431 / 688 | 272 / 526 |
