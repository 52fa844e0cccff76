# 209: beside one full follower, the loss of the leader ended content reads (partly open)

- **Found by** a model that acted as a tester, on real processes. It was a regression of the fix of 124.
- **How it showed.** Reads and erasures were `unavailable` at both survivors, although the missing entries fitted the follower's
  reserve.
- **Cause.** The follower refused committed records also when the quorum needed it, so the new leader never committed an entry of
  its term, and passed no barrier.
- **Fix.** While a node is low, each reports the size of its log at every tick. Once fewer than two nodes have space, the follower
  takes the rest of the leader's log if all of it fits above 3/8 of the reserve. With a larger gap, the leader reads without a
  commit. Its log holds every acknowledged entry, so once the follower has confirmed its term, it serves each applied record that
  no unapplied entry erases.
- **Test.** `TestFullFollowerRejoinsTheQuorumIfTheRestOfTheLogFits`,
  `TestLeaderThatCannotCommitServesOnlyRecordsThatNoEntryErases`. `full_disk_beside_dead_node_refuses_erasure.py` shows the rest.
- **Failed attempts.** None. With a larger gap only one disk can store the log, so erasures wait for the dead node or for space,
  and so do lists, exports and the reads of a leader that restarts. An erasure that the full node stored outside the log would be
  missing from the log of the returning node, if that one led next. Stopping appends before the gap grows would let one full disk
  stop an organization.
- **Cost.** A message per tick and link while a disk is full. A read without a commit scans the unapplied entries, and is refused
  if they exceed 2 MiB.
