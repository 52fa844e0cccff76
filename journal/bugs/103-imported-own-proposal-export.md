# 103: an own proposal that was imported after a restore exported without verdicts

- **Found by** a model acting as tester.
- **Symptom.** `lace export ID --parts terms` succeeded with the status `lost` and no verdict, although the member kept the terms.
- **Cause.** The export looked for a kept copy only for other members' proposals.
- **Fix.** It also does so for an own proposal whose record is lost.
- **Test.** `TestOwnProposalThatIsImportedAfterARestoreExportsItsVerdicts`.
- **Failed attempts.** None.
- **Cost.** None.
