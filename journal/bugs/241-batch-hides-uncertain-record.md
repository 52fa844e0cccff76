# 241: a batch's first error could hide a stored record

- **Found by** a model that acted as a tester, by reading the fix of bug 136. Not shown on real processes.
- **How it showed.** If the first failed record of an attempt was not submitted, and a later one had an unknown outcome, the next
  attempt's refusal reached the caller as final.
- **Cause.** Only the first error of an attempt was judged.
- **Fix.** Every record's outcome is judged.
- **Test.** client `TestAttemptOfABatchIsUncertainIfThatOfAnyRecordIs`.
- **Failed attempts.** None.
- **Cost.** None.
