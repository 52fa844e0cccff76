# 252: a node was ready for the first seconds of rebuilding its decision states

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After an upgrade `lace status --wait` succeeded, and then all three nodes turned unready.
- **Cause.** Readiness waited only once the rebuild had lagged by 2 s, and not before its first step.
- **Fix.** A node is unready from its start until its first step, and while steps leave a backlog. The steps of a rebuild index
  the log themselves. A step that fails, as for a long backlog of the index or a full disk, still leaves the node ready for other
  calls.
- **Test.** `TestNodeIsUnreadyFromItsStartUntilTheRebuildEnds`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** Each start is ready one step later, about 0.1 s.
