# 464: after a restore, a leader whose graph lagged kept two complete siblings waiting

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The leader's links were slow, and the later own blocks had a past of 50 MB. Both followers had them within
  seconds, but nothing was served until the leader had. Its status said that a peer had yet to report, which invites the
  exclusion of that peer, and so a fork.
- **Cause.** The rule of [441](441-leader-in-catch-up-never-confirms.md) asked whether the graph was recovered. After a restore
  it is at once, since no sibling has more at first. The status did not tell a silent peer from one that is ahead.
- **Fix.** Each confirmation query carries the sender's last stored own block. A leader that is behind a sibling for 2 s yields,
  first to that sibling. It also does not confirm, whatever the overrides, while a sibling stores a block that its chain and
  graph lack. The status names that sibling, or else the peers that have reported later blocks. A graph that is held, barred or
  under an alarm reports nothing, since it may belong to another chain.
- **Test.** sequencer `TestOnlyNodeWithTheLaterOwnBlocksEndsARestore`, `TestNoOverrideSkipsAnOwnBlockThatASiblingStores` and
  `TestFalseReportOfALaterOwnBlockMovesNoLeadership`, and the tester's script.
- **Failed attempts.** Rejected on paper: yielding while any peer reports a later block. One false report would make leadership
  circle for as long as it lasts.
- **Cost.** One more field in the query. While all three copy at a similar rate, leadership can move, at intervals that grow to 32 s.
