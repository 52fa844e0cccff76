# 280: beside one cut link, leadership circled through a slow node

- **Found by** a model that acted as a tester, on real processes. The fix of bug 259 had caused it.
- **How it showed.** The link between the leader and one follower was cut. With fsyncs of 2.3 s at the node in the middle and a
  light load, leadership went there and back every 20 s, and appends took 13 s.
- **Cause.** The yield had no backoff.
- **Fix.** A transfer that fails doubles the wait. If leadership returns after one that succeeded, the wait was 13 minutes, which
  caused [400](400-slow-fsync-keeps-leader-beside-cut-link.md).
- **Test.** sequencer `TestLeadershipDoesNotCircleThroughAMiddleNodeWithASlowDisk`.
- **Failed attempts.** None.
- **Cost.** Beside a middle node that is too slow to lead, the far follower counts as cut off, and keeps erased content until its
  link returns.
