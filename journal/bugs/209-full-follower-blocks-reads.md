# Beside one full follower, the loss of the leader ended content reads

- **Found by** a model that acted as a tester, on real processes. It was a regression of the fix of 124.
- **How it showed.** Reads and erasures were `unavailable` at both survivors, although the missing entries fitted the follower's
  reserve.
- **Cause.** The follower refused committed records also when the quorum needed it, so the new leader never committed an entry of
  its term.
- **Fix.** While a node is low, each reports the size of its log at every tick. Once fewer than two nodes have space, the follower
  takes the rest of the leader's log if all of it fits above 3/8 of the reserve.
- **Test.** `TestFullFollowerRejoinsTheQuorumIfTheRestOfTheLogFits`.
- **Failed attempts.** None.
- **Cost.** A message per tick and link while a disk is full. With a larger gap, more than a quarter of the reserve, the
  organization has one node that can store its log, and waits for the dead node or for space.
