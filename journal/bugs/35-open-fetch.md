# A neighbor held off other sources by keeping a fetch open

**Found by** the models that develop the project, by reading; reproduced later on simulated replicas.

**How it showed.** A peer advertised 3,000 blocks that nobody had, and answered each fetch with one new block of its own every 50 ms. An organization then returned with a backlog.
In 8 seeds, honest blocks took 6.9 to 8.8 s in five, and in six some nodes had not resumed their subscriptions after 15 s.

The first attempts showed nothing. A huge advertised lead counts as one chain's transfer, which ends the suspension, and a partition that closes the peer's link ends its fetch.

**Cause.** Any pack that was queued for an instant counted as work for this node's CPU, so another fetch waited 5 s. And a fetch that was open during a suspension counted
as the organization's backlog for as long as it lasted, so the siblings stayed on packs.

**Fix.** A pack counts only once it has waited 20 ms. A sibling's fetch prolongs a suspension by at most 3 s after the last sign of a backlog. In 12 seeds all nodes
resume, and the worst delay is 5.6 s.

**Tests.** replica `TestPeerThatKeepsAFetchOpenStopsNeitherACatchUpNorSubscriptions`; catchup `TestOnlyAPackThatWaitsForTheNodeDelaysAnotherFetch`.

**Not fixed.** A neighbor can still make a stopped member look reachable in the status. `testdata/known-issues/neighbor_hides_stopped_member.py` shows it
on real processes. An idle member signs nothing, so an honest neighbor with a link to it sends the same messages as a liar beside a stopped one, and no rule tells them apart.
It would take heartbeats that each member signs and the mesh relays, which is a new feature. No block and no answer about blocks depends on that status.

**Cost.** The end of a backlog can arrive twice if it takes over 3 s on links that are not congested.
