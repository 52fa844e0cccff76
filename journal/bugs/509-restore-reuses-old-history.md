# 509: a restore or a bootstrap ended in an old history, and one rollback then lost records

- **Found by** a model that acted as a tester, by reading. Another then showed it on real processes.
- **How it showed.** An empty node had started Raft when a sibling came up with a backup or an old disk. The empty node later led,
  and the restore ended in that sibling's history. A disk from before the restore then won an election, and destroyed acknowledged
  records on all three nodes, as in [54](54-rollback-across-restore.md).
- **Cause.** The leader took any history but that of its own start for a new one, although it can come with a sibling's term.
  Likewise, a leader of a first start without the bootstrap setting did not wait for all three logs once its term had a history.
- **Fix.** A history is new only if the leader has drawn it, or a sibling that is still unconfirmed says so in its confirmation
  query. An empty chain needs one at every node that has started without a history.
- **Test.** sequencer `TestBootstrapLeavesTheHistoryOfADiskThatReturnsDuringIt` and
  `TestEveryLeaderOfAFirstStartWaitsForAllThreeLogsInTheNewHistory`.
- **Failed attempts.** Rejected on paper: a history for each leader, which needs no message. Leaders that yield every 2 s would use up
  the numbers within hours. `TestLeadersOfOneRestoreDrawOneHistory` guards against that.
- **Cost.** One more field in the query, and one more election if the node that drew the history stops before another leads in it.
