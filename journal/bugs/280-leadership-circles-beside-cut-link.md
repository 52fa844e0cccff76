# 280 and 281: beside one cut link, leadership circled through a slow node, or never reached it

- **Found by** a model that acted as a tester, on real processes. The fix of bug 259 had caused 280, and had missed 281.
- **How it showed.** The link between the leader and one follower was cut. 280: with fsyncs of 2.3 s at the node in the middle and
  a light load, leadership went there and back every 20 s, and appends took 13 s. 281: with 0.6 s and a steady load, it never
  moved.
- **Cause.** 280: the yield had no backoff. 281: it needed 20 consecutive ticks with a report, which a follower sends only at the
  start of a write.
- **Fix.** Ticks without a report no longer reset the count. A transfer that fails doubles the wait. If leadership returns after
  one that succeeded, the wait is 13 minutes, until the node's links change.
- **Test.** sequencer `TestLeadershipDoesNotCircleThroughAMiddleNodeWithASlowDisk` and
  `TestLeadershipMovesToAMiddleNodeWhoseDiskIsAlwaysBusy`.
- **Failed attempts.** None.
- **Cost.** Beside a middle node that is too slow to lead, the far follower counts as cut off, and keeps erased content until its
  link returns.
