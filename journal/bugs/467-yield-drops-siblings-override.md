# 467: a leader that yielded took `override siblings` with it

- **Found by** a model that acted as a tester, on real processes. A regression of [464](464-lagging-leader-delays-restore.md).
- **How it showed.** A follower died during a restore, and the operator overrode that wait at the leader. The leader lagged and
  yielded, and its successor waited for the dead node until it was overridden too.
- **Cause.** The confirmation query carried the override of peers, but not that of siblings.
- **Fix.** A node that has led with that override reports it until the confirmation, and the next leader takes it over.
- **Test.** sequencer `TestOverrideOfSiblingsPassesOnlyFromALeaderToItsSuccessor`, and the tester's script.
- **Failed attempts.** Rejected on paper: passing on any follower's override. One that only let that node start would then also skip
  the leader's waits.
- **Cost.** One more field in the query.
