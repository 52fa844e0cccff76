# 102: a period's export omitted an append that was in flight

- **Found by** a model acting as tester.
- **Symptom.** A follower that was cut off for a second acknowledged a record with a time in a period that had already been exported.
- **Cause.** A record gets its time when its call arrives, up to 5 s before its acknowledgement. The client took a period to be over at once.
- **Fix.** The export waits until the append timeout and a second have passed since the period's end, and then searches again.
- **Test.** `TestAuditWaitsForTheAppendsInProgressAtTheEndOfItsPeriod`.
- **Rejected.** Requiring a record from 6 s after the period would not depend on the client's clock, but breaks "append any record, then export".
- **Cost.** Up to 6 s for a period that has just ended. An append whose outcome is unknown can still be stored later.
