# 281: beside one cut link, leadership never reached a middle node with a busy disk

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The link between the leader and one follower was cut. With fsyncs of 0.6 s at the node in the middle and a
  steady load, leadership never moved there. The fix of bug 259 had missed this.
- **Cause.** The yield needed 20 consecutive ticks with a report, which a follower sends only at the start of a write.
- **Fix.** Ticks without a report no longer reset the count.
- **Test.** sequencer `TestLeadershipMovesToAMiddleNodeWhoseDiskIsAlwaysBusy`.
- **Failed attempts.** None.
- **Cost.** None beyond that of [280](280-leadership-circles-beside-cut-link.md).
