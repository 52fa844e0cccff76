# 101: the proposer's export of a committed decision verified as `disputed`

- **Found by** a model acting as tester.
- **Symptom.** A party approved, forked with a rejection at a lower sequence, and was revoked on that branch. `GetDecision` said
  `committed`, but the bundle held only the rejection.
- **Cause.** A bundle holds one branch of a member. Both verdicts counted, and the lower block ID selected the branch.
- **Fix.** An approval that the commit names selects it first, as it does in a wait.
- **Test.** `TestExportTakesTheBranchOfTheApprovalThatTheCommitNames`.
- **Failed attempts.** None.
- **Cost.** None.
