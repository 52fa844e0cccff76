# 370: the client's last error said "not submitted" of a stored write

- **Found by** the models that develop the project, by reading the code, and as bug 296 by a model that acted as a tester,
  on real processes.
- **How it showed.** After an attempt with an unknown outcome, the nodes refused every retry until the client's timeout. Its error
  then ended in `the write was not submitted`, which the manual defines as proof that nothing is stored.
- **Cause.** The fix of bug 136 qualified only refusals with another code than `unavailable`. A batch's last results were also
  recorded only if another attempt followed.
- **Fix.** Once any attempt or record may be stored, an error with that ending says so instead.
- **Test.** client `TestLastErrorDoesNotDenyAnUncertainAttempt`.
- **Failed attempts.** None.
- **Cost.** None.
