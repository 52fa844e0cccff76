# 331: a leader that lagged in applying the log kept two nodes waiting

- **Found by** a model that acted as a tester, as a lead. It was reproduced in simulated time.
- **How it showed.** After a joint restart, the elected node rebuilt its indexes. Both followers had applied the log, but nothing
  was served until that rebuild ended.
- **Cause.** Only a leader that has applied the log confirms the chain. An unready leader yields only to a ready follower, and no
  follower is ready before the confirmation.
- **Fix.** A leader that takes 3 s to apply what a sibling has reported as applied yields to a sibling that is ahead. Leadership
  cannot circle, since it only moves to a node that has applied more.
- **Test.** sequencer `TestLeaderThatRebuildsItsIndexesYieldsAfterAJointRestart`.
- **Failed attempts.** None.
- **Cost.** None.
