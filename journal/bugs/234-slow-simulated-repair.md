# 234: a simulated repair missed the 10 s (open)

- **Found by** a model that ran the simulator's seeds 840000 to 849999. No real process has shown it.
- **How it showed.** In seed 847179 a node still waited for the repair of 7 damaged segments, 10 s after the faults had ended.
- **Cause.** Not established.
- **Fix.** Not attempted.
- **Test.** `testdata/known-issues/simulator_seeds_fail.py`, expected to fail.
- **Failed attempts.** None.
- **Cost.** None.
