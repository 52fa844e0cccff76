# 700: `abandon` erased an own open proposal when its check failed

- **Found by** a model acting as tester, an hour after the flag was added. It was never released.
- **Symptom.** With the archive away, the index behind or the siblings paused, `Erase` with `abandon` erased an open proposal with a rule,
  which the manual says is still refused.
- **Cause.** The handler ignored every error of the whole check except the refusal. So the first failure also skipped all later IDs.
- **Fix.** Only the search for other members' answers may fail, record by record and within 2 s in all. A proposal with a rule needs its
  closing, which the own chain shows if the graph cannot. Any other failure is `unavailable`, and a retry continues the check.
- **Tests.** `TestAbandonErasesNoRecordThatTheCheckHasNotRead`, `TestAbandonChecksOwnProposalsAfterAFailedSearch`.
