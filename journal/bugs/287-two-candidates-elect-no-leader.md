# 287: two nodes elected no leader within 10 s (open)

- **Found by** a model that ran the simulator's seeds 1000000 to 1009999 on `63292dd`.
- **How it showed.** In seed 1008841, nodes 1 and 2 of one member were both candidates in one term, and an append was not
  acknowledged.
- **Cause.** Not established.
- **Fix.** None.
- **Test.** `two_candidates_elect_no_leader.py` in `testdata/known-issues`, expected to fail.
- **Failed attempts.** None.
- **Cost.** None.
