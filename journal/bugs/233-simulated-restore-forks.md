# 233: two simulated restores forked the chain (open)

- **Found by** a model that ran the simulator's seeds 840000 to 849999. No real process has shown it.
- **How it showed.** In seeds 846692 and 849660 a marked restore lost signed blocks that no peer had stored. Their sequences were
  signed again, and the lost blocks reappeared.
- **Cause.** Both look like bug 40. In 849660 the block arrived after the restore, at a peer that the operator had excluded. In
  846692 one node of a peer had the block without having stored it, probably in its causal gate, which its report does not cover.
- **Fix.** Not attempted. A peer could report the own blocks in its gate too.
- **Test.** `testdata/known-issues/simulator_seeds_fail.py`, expected to fail.
- **Failed attempts.** None.
- **Cost.** None.
