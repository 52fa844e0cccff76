# 466: a link that failed between two starting nodes left no node with graph reads

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** All three nodes were down. Two started and answered each other, their link failed, and the third started.
  All three acknowledged appends, but none served reads of the graph until that link returned. The tester's script passes on
  ba34290, so this was a cost of withholding a disk's graph ([54](54-rollback-across-restore.md)).
- **Cause.** A starting node holds its graph's links until a committed chain has its last own block. So the two had each other's
  answer for the log, but no frontier, and a graph recovered only with both siblings' frontiers. The third node recovered, but
  is not current without a recovered sibling.
- **Fix** (`replica/relayed_frontier.go`). A node that has started Raft and counts only one sibling asks that one to reach a new
  frontier of the third node. Once it has, its own frontier stands for both.
- **Why it is safe.** The request travels on a link of the starting process, so the third node's frontier is later than that start.
  It is also later than the third node's answer for the log, which fences all earlier processes. The sibling holds that frontier
  durably, with its documents, before it says so. What it has reached ends with the link, so no later process of either node uses it.
- **Test.** simulator `TestSeedsOfACutBetweenTwoStartingNodes`; replica `TestSiblingStandsInForTheThirdNodeOnlyWithItsCurrentFrontier` and
  `TestNodeThatHasNotStartedRaftTakesNoRelayedFrontier`.
- **Failed attempts.** Rejected on paper: any recovered sibling's frontier. If that sibling recovered before this node started, an
  exposed block can be only on the unreachable node and on this one's rolled-back disk.
- **Cost.** One flag each in the frontier query and its answer. A node with a full disk that lags still needs both links.
