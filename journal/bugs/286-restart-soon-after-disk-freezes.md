# 286: a planned restart soon after a sibling's file system hangs leaves no node ready (open)

- **Found by** a model that acted as a tester, on real processes. It is a variant of [10](10-dead-partner.md), and no regression.
- **How it showed.** One node's file system was frozen, and another was restarted with SIGTERM 10 s later. Appends continued, but no
  node was ready or served `GetBlock` or `GetFrontier` until that disk returned. A restart after 25 s succeeds.
- **Cause.** The frozen node's cluster loop still answers, so it counts as present for 15 s, and the pairing takes 2 s more. A
  stopping node asks for a voucher only if it has no link to the third (`stopping.needsVoucher`). It then recovers its log from the
  frozen node's answer from memory, but waits for that node's frontier.
- **Fix.** None yet. A stopping node could probe both siblings' graphs, and ask for a voucher if a probe fails. But its partner
  refuses to vouch while the third counts as present, and a node with a promise is released at once for the same reason. So both
  would need a new rule for when a linked node is absent, which changes every planned stop.
- **Test.** `planned_restart_soon_after_disk_freezes.py` in `testdata/known-issues`, which is expected to fail.
- **Failed attempts.** None in code.
