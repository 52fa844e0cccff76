# 232: a backlog from its honest creator alone arrives at the rate of its quota (open)

- **Found by** a model that acted as a tester, on real processes. The fix of bug 67 has probably caused it.
- **How it showed.** A returning organization reached only the creator of a backlog of 9.6 bases. It took 55 s, against 14 s in
  the third release.
- **Cause.** By reading: a range from its own creator has no sponsor, so the witnesses' allowances no longer pay, and no other
  peer exempts it.
- **Fix.** Not attempted. Keeping the sponsors for the main branch of an unbarred creator may do, if it does not bring back bug
  67, which was worse.
- **Test.** `testdata/known-issues/history_from_creator_alone_is_throttled.py`, expected to fail.
- **Failed attempts.** None.
- **Cost.** None.
