# 506: after an override at the first start, one rollback lost records

- **Found by** the models that develop the project, in simulator seed 5002088. On real processes, the only node with the records asked to be emptied.
- **How it showed.** After `override siblings`, two nodes began the first history while the third was cut off, and acknowledged
  records. One of the two was rolled back before the third had been ready, and all three restarted. The records were lost, although
  one disk had them.
- **Cause.** The other two logs held only the empty entry of the first election. That is a lower history, so they outvoted the
  third log as one that a restore had discarded.
- **Fix.** The term of a log's first entry is random, so it identifies the bootstrap. Two logs without data do not outvote a third
  if one of them has its first term and no history. The rolled-back node then also waits for the third node's graph.
- **Test.** simulator `TestOnlyLogWithRecordsOutlastsTwoFromBeforeTheFirstHistory` and
  `TestRecordsSurviveARollbackAfterAnOverrideAtTheFirstStart`.
- **Failed attempts.** Commit `b6fc1bbb` counted any two such logs as empty, and passed the seed. A model that acted as a tester
  then showed on real processes that it brought back [bug 54](54-rollback-across-restore.md), with no override: an old disk that
  returned during another bootstrap gave its term to the others. It was reverted, and [509](509-restore-reuses-old-history.md) is the
  gap that it had widened.
- **Cost.** One more field in the recovery answer.
- **What remains.** The same override and rollback after a restore, which the manual names as unsafe. Both other disks can then be
  exact copies of the backup. That is also the state after a second restore of it, in which they must outvote the third.
  The only node with the records asks to be emptied, and they then read as `lost`. The sequencer's
  `TestOverriddenRestoreSurvivesARollbackBeforeAllAreReady` shows it, and is expected to fail.
- **Also seen.** Simulator seed 7009942 has that rest without a restore: a restart before the first block begins a history too. The
  outvoted node asks for an operator, so the seed fails for lack of readiness.
- **Closed** by the [cluster ID](../cluster-id.md), which replaced the rules above.
