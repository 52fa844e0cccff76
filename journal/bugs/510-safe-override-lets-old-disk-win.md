# 510: an override at an intact node let a disk from before a restore win

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** All three nodes crashed. One started with a disk from before the last restore, which had the higher history.
  A second, with an intact disk, got `override siblings`. Once the third started, the old disk won, and the records since the restore
  were lost on all three.
- **Cause.** Without the third node's answer nothing was outvoted, so the overridden node took the old disk's term. A node with a term
  of that history no longer outvotes it.
- **Fix.** After an override, the node's own disk stands in for the silent one when it judges the other's answer. If that answer was
  of the current history after all, its node still wins: the third needs its answer, and it votes for no shorter log.
- **Test.** sequencer `TestOverrideAtAnIntactNodeLetsNoDiskFromBeforeARestoreWin`. `TestOverrideAtANodeThatMissedARestoreKeepsTheLaterRecords`
  guards the opposite case. `TestRandomRestoresBesideOneOldDiskLoseNoLaterRecord` also lost records before the fix.
- **Failed attempts.** None.
- **Cost.** None.
