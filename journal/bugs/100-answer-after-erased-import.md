# 100: an approval after an erased import was never listed or watched

- **Found by** a model acting as tester.
- **Symptom.** Import, erase that record, approve: the approval succeeded, but the decision was in no list or watch, and a second import was refused.
- **Cause.** The import's idempotency key outlives its erasure, and the verdict took a used key for kept terms.
- **Fix.** The verdict holds the copy if the import no longer does, and a later import returns that record. A watch may have had
  the decision through the import, so its changes begin again with `may_repeat`. The record's key tells the tracker so.
- **Test.** `TestAnswerAfterAnErasedImportKeepsTheTerms`.
- **Failed attempt.** The first version passed its test, and failed one run in twelve on real nodes. If one step added the verdict's
  row and deleted the import's, the deletion removed the tags that both await, and the commit was never noticed.
- **Rejected.** Refusing the verdict would leave the party unable to answer for good.
- **Cost.** None.
