# 506: after an override at the first start, one rollback loses records (open)

- **Found by** the models that develop the project, in simulator seed 5002088. It was not run on real processes.
- **How it showed.** After `override siblings`, two nodes began the first history while the third was cut off, and acknowledged
  records. The node with the override was rolled back before the third had been ready, and all three restarted. The records were
  lost, although one disk had them.
- **Cause.** The other two logs held only the empty entry of the first election. That is a lower history, so they outvoted the
  third log as one that a restore had discarded. The manual names this case as an unsafe override, but the simulator expects the
  records to survive.
- **Fix.** None.
- **Test.** `override_at_first_start_loses_records.py` in `testdata/known-issues`, expected to fail.
- **Failed attempts.** Commit `b6fc1bbb` counted two such logs as empty, and passed the seed. A model that acted as a tester then
  showed on real processes that it brought back [bug 54](54-rollback-across-restore.md), with no override. An old disk that
  returned during a bootstrap gave its term to the others, the leader took that for a new history, and a later rollback destroyed
  records on all three nodes. It is reverted. A further attempt must count a history as new only if a leader of this restore has
  drawn it.
- **Cost.** None.
- **Not run.** By that tester's reading, today's code may take an old history for a new one too, if the old disk returns while one
  sibling's log is still empty.
