# 275: a suspended node whose log lagged showed its old graph after a restore

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The node followed its restored siblings into the new history, and then sent its peers the blocks that the
  restore had lost.
- **Cause.** The first fix of [237](237-suspended-machine-after-restore.md) compared only the histories of the logs, and Raft
  extends a short log into the new one.
- **Fix.** The query for a new link names the graph's last own block, which a sibling with a confirmed chain must hold.
- **Test.** simulator `TestLaggingProcessFromBeforeARestoreShowsNoDiscardedBlock`.
- **Failed attempts.** None.
- **Cost.** None beyond that of 237.
