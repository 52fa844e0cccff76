# 383: a barred member's search for erasures delayed each of its lists

- **Found by** the models that develop the project, on real processes, after one unexplained gap of 3.4 s in a revoked member's
  lists.
- **How it showed.** With 60,000 decisions on a busy machine, every list at a revoked member took 0.6 to 1.4 s. Beyond 2 s it is
  `unavailable`.
- **Cause.** Such a member erases without blocks, so its nodes search 41,000 records at a time, between two steps of the decision
  states. The next search was due at most 1 s after the start of the last, so a slow one ran before every step.
- **Fix.** The search stops after the current page once a call waits, and continues after that call's step. Side by side with the
  run above, no list took over 0.4 s.
- **Test.** `TestSweepOfABarredMemberGivesWayToACallAndThenContinues`.
- **Failed attempts.** None.
- **Cost.** Each such call at a barred member waits for up to two pages of 512 records.
