# 286: a planned restart soon after a sibling's file system hung left no node ready

- **Found by** a model that acted as a tester, on real processes. It is a variant of [10](10-dead-partner.md).
- **How it showed.** One node's file system was frozen, and another was restarted with SIGTERM 10 s later. Appends continued, but
  no node was ready or served `GetBlock` or `GetFrontier` until that disk returned.
- **Cause.** The frozen node's cluster loop still answers, so it counted as present for 15 s. A stopping node asked for a voucher
  only if it had no link to the third. It then recovered its log from the frozen node's answer from memory, but waited for that
  node's frontier.
- **Fix.** A sibling answers a planned stop only after a write. If that takes 1 s, it announces a stall, and the stopping node
  gets a voucher from the other, which keeps it during the stall. A crash within those 17 s remains a case of bug 11.
- **Test.** sequencer `TestPlannedRestartRightAfterASiblingsDiskHangsNeedsNothingFromIt`.
- **Failed attempts.** Rejected on paper: probing the siblings' graphs. That of a frozen node answers until its next write.
- **Cost.** A planned stop waits for one small synced write at each sibling, for 1 s at most.
