# 590: the remedy for an old disk beside an empty one left the log in the discarded history

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** All three nodes restarted, one empty and one with a disk from before a restore, which had the higher history.
  The operator emptied the old one, as in [461](461-empty-node-beside-old-disk.md), and all were ready. A later rollback of one
  disk to before that restore then destroyed records on all three.
- **Cause.** The other two nodes had taken the old disk's term, and no restore was in progress that would draw a new history.
- **Fix.** Beside an empty disk and a log with data, no node starts Raft on the answer of a higher history until that node has
  ruled out the dispute of [511](511-old-disk-wins-with-empty-node.md). Only it can tell whether the other log is a prefix of its own.
  After an override the node ignores that answer, as in [510](510-safe-override-lets-old-disk-win.md).
- **Test.** sequencer `TestDiskFromBeforeARestoreWinsNoElectionWithAnEmptyNode` and `TestRandomRestoresBesideOneOldDiskLoseNoLaterRecord`.
- **Failed attempts.** Rejected on paper: a new history whenever a leader's term is from a foreign one. That needs all three logs, like
  a restore, since a lagging node and one rollback would otherwise outvote it.
- **Cost.** One flag in the recovery answer, and one more tick for a start beside an empty disk and a partial copy.
