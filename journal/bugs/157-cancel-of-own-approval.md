# 157: `lace cancel` of an own approval succeeded

- **Found by** a model acting as tester.
- **Symptom.** A party cancelled the ID that `lace approve` had printed. It got a receipt and the state `cancelled`, while its approval stayed in force.
- **Cause.** Any own record with terms passed for a proposal, so the party was the proposer of its own approval.
- **Fix.** The ID of an own record whose envelope marks it as a verdict or an import is `invalid_argument`, unless it is a supersession. The
  message does not name its proposal, since a token that may only decide must not learn that.
- **Test.** `TestVerdictIsNotTakenForAProposal`.
- **Failed attempt.** Refusing such a record by its disclosure too failed `lacecheck`, which answers any disclosed record, as the manual allows.
- **Cost.** None.
