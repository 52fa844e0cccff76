# 104: a barred member's export showed an erased record as disclosed or withheld

- **Found by** a model acting as tester.
- **Symptom.** A revoked member erased a record and exported it. `lace verify` reported `withheld` or `disclosed`, so the member seemed to hide content that was gone.
- **Cause.** A barred member signs no block for an erasure, and the bundle had no way to state one without that proof.
- **Fix.** A bundle can list `unproved_erasures`. Both verifiers report them with their own status and note.
- **Tests.** `TestIntervalShowsAnErasureWithoutABlockAsUnproved`, `TestVerifiersAgreeOnUnprovedErasures`.
- **Rejected.** The status `erased` with a note would let anyone who passes a bundle on claim a signed erasure. `lost` is untrue, and forbids the opened metadata that bounds a period.
- **Cost.** Verifiers of earlier releases reject a bundle with that list. All other bundles and reports are unchanged.
