# 245: the erasure of 4,096 large proposals never completed

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With payloads of 256 KiB and 10 ms between the siblings, each attempt was `unavailable` after 5 s.
- **Cause.** The check for open proposals read each payload, 2 MiB per read barrier, and started again at each retry.
- **Fix.** The decisions read only salts and terms, and verify them by their digest. A mismatch falls back to the whole record and
  its repair. A check that still times out, as with large terms, continues at its retry.
- **Test.** ownchain `TestTermsAreReadAndVerifiedWithoutThePayload`, decisions `TestRetriesOfAnErasureContinueItsSearch`, and the
  tester's script.
- **Failed attempts.** None.
- **Cost.** One hash of the terms per record.
