# 466: a link that fails between two starting nodes leaves no node with graph reads (open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** All three nodes were down. Two started and answered each other, their link failed, and the third started.
  All three acknowledged appends, but none served reads of the graph until that link returned. Nothing is lost. The tester's
  script passes on ba34290, so this is a cost of withholding a disk's graph ([54](54-rollback-across-restore.md)), which prevents a
  conviction.
- **Cause.** A starting node holds its graph's links until a committed chain has its last own block. So the two had each other's
  answer for the log, but no frontier, and a graph recovers only with both siblings' frontiers. The third node recovers, but
  is not current without a recovered sibling.
- **Fix.** None.
- **Test.** `testdata/known-issues/cut_between_starting_nodes_stops_reads.py`, expected to fail.
- **Failed attempts.** No code was tried. Accepting any recovered sibling's frontier in place of both is unsafe: if that sibling
  recovered before this node started, an exposed block can be only on the unreachable node and on this one's rolled-back disk.
  It would be safe if the sibling proved that it holds a frontier which the unreachable node gave after this process started. That
  needs a new message and a change to the rule behind negative answers. It would also serve the rest of
  [422](422-cut-between-partners.md).
- **Way around.** Restore that link.
