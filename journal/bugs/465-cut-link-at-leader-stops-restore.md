# 465: one cut link at the leader kept a restore from ending

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a restore, the leader had no link to one follower. Nothing was served until that link returned,
  although the other follower reached both.
- **Cause.** A restore needs the log on all three nodes, and the peers' reports from all three. The balancer moves leadership to
  the node that reaches both siblings, but only if that is ready, which no follower is before the confirmation.
- **Fix.** The confirmation query says whether its sender reaches both siblings, and the rule of
  [441](441-leader-in-catch-up-never-confirms.md) yields to such a follower. Beside a dead node, leadership stays.
- **Test.** sequencer `TestRestoreEndsBesideACutLinkAtTheLeader`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** One more field in the query, and one election.
