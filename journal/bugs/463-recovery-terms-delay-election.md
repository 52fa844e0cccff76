# 463: the terms of restarting siblings delayed an election by 10 s

- **Found by** a model that ran the simulator's seed 4501323 on `251d2e6`.
- **How it showed.** During a restore two nodes restarted several times. The third had the longest log, and so was the only
  possible leader, but did not campaign for over 9 s after the faults.
- **Cause.** The election timeout doubles with each term without a leader, [for slow
  voters](113-slow-voter-livelocks-election.md). Each start during a restore raises the term, which counted too.
- **Fix.** Only a term in which the node has voted doubles its timeout.
- **Test.** cluster `TestOnlyTermsWithAVoteDelayTheNextCampaign`, and the seed.
- **Failed attempts.** None.
- **Cost.** None.
