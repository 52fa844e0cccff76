# 233: two simulated restores forked the chain (open)

- **Found by** a model that ran the simulator's seeds 840000 to 849999. No real process has shown it.
- **How it showed.** In seeds 846692 and 849660 a marked restore lost signed blocks that no peer had stored. Their sequences were
  signed again, and the lost blocks reappeared.
- **Cause.** Not established. It may be bug 40, through a copy in transit or in a peer's causal gate, or a revived entry of a
  snapshot.
- **Fix.** Not attempted.
- **Test.** `testdata/known-issues/simulator_seeds_fail.py`, expected to fail.
- **Failed attempts.** None.
- **Cost.** None.
