# 441: after a joint restart, a leader that still copied the graph stopped all three nodes

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node with a new disk had the log but not the graph, and won the election. Nothing was appended until its
  catch-up ended, although both siblings were complete.
- **Cause.** Only the leader confirms the chain, and no follower is ready before that, so the balancer had no successor. The yield
  of [202](202-full-leader-blocks-confirmation.md) covered only a full disk.
- **Fix.** A leader whose own state blocks the confirmation for 2 s yields to its siblings in turn: for its graph, its space or
  its signing key.
- **Test.** sequencer `TestOnlyNodeWithARecoveredGraphConfirmsAJointRestart`, and the tester's script.
- **Failed attempts.** Rejected on paper: yielding only to a sibling that reports itself able. A follower does not know that its
  token has failed or returned.
- **Cost.** While all three are blocked, leadership circles, at intervals that grow to 32 s. Nothing is served then anyway.
