# 105: `ListDecisions` and `GetDecision` disagreed on whether an approval counts

- **Found by** a model acting as tester.
- **Symptom.** At the proposer, the list had `counts: false` on a revoked party's approval that the commit names.
- **Cause.** Only the evaluation of a single decision read the commit's record.
- **Fix.** Both use one function, which reads the commits of a page together.
- **Test.** `TestListCountsAnApprovalThatTheOwnCommitNames`.
- **Rejected.** Storing the names in the row would outlive the commit's erasure.
- **Cost.** A page with disputed answers to own closed proposals takes one more read of the own chain.
