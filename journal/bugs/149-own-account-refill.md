# The own account refilled too fast, or not at all (bugs 149 and 150)

**Found by** a model acting as tester, with real processes and a base of 2 MiB.

**How it showed.**

- 149: a client that appended at the limit got 121% of the rate, not 75%. Other members deferred its acknowledged blocks, ever longer.
- 150: while the leader had no link to a peer, a load of 60% of the rate got `resource_exhausted`.

**Cause.** A node adopted a sibling's balance, and then refilled it for the whole time since its own last refill. All three kept the minimum, so the overlaps added up.
And the leader judged by its own links whether any peer takes its blocks.

**Fix.** A node refills up to the present before it sends or compares a balance. `Balances` also carries the last own block that the sender has seen at a peer.

**Tests.** quota `TestExchangeOfBalancesDoesNotSpeedUpTheOwnRefill` and `TestLeaderWithoutAPeerLinkRefillsWhileASiblingsPeerTakesItsBlocks`.

**Cost.** Siblings exchange `Balances` once a second while over 1/64 of the base is used. Sending them whenever the chain grew changed the simulator's random stream, and
`TestBacklogEntersTheOrganizationOnceInFewRoundTrips` failed. That test depends on its seed: before any of this, two or three siblings fetched the backlog in 6 seeds of 16.
