# 12: nodes that restart together in a partition append nothing (open)

- **Found by** a model that read the manual's limits, and showed this one on real processes.
- **How it showed.** An organization was cut off from all others, and its three nodes restarted. They waited for half of the peers.
- **Cause.** The wait keeps the organization from signing a sequence twice after several disks have gone back.
- **Fix.** None is possible while that guarantee stands. The assumptions are those of [bug 10](10-dead-partner.md).
  In run 1 the nodes stop with disks d, and start in a partition. In run 2 they go on from d and publish x; then all three get d
  back from snapshots, and start in a partition. The views are equal, so an append in run 1 is one in run 2, whose receipt is a second
  signature at the sequence of x and convicts the member. For two restarts, cut the third node off at d. A mark of a planned stop
  does not help, since a snapshot of a stopped node has it too.
- **What remains.** Run 2 has two or three bad disks, so acknowledged appends alone would not need the wait. `lace override peers` is
  the choice of an operator who knows that. One case escapes the proof and is fixed: the third node has kept running and
  holds a voucher for one of the two. That one now starts as if the other's answer were late, and the other waits up to 3 s for
  it. Both are delays of messages, so they need no new argument for safety.
- **Test.** `testdata/known-issues/restart_in_partition_stops_appends.py`, expected to fail. The fixed case has
  sequencer `TestRestartOfAPartnerAndTheAbsentNodeNeedsNoPeers`.
- **Failed attempts.** None in code.
- **Cost.** In that case a start can take 3 s longer.
