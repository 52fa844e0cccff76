# 92: a call that was answered `unauthenticated` had stored its block

- **Found by** two models acting as testers.
- **Symptom.** While a token was revoked, 31 of 40 proposals and approvals that got `unauthenticated` were signed and published. An approval is final.
- **Cause.** The access log's second entry, which names the block, authenticated again after the append, and its error replaced the receipt.
  The entry was lost too.
- **Fix.** The outcome is logged under the name that the first entry has. One other refusal could follow a stored write: a new
  proposal's disclosure fails with `failed_precondition` if the record is erased at once. So the interceptor now reports every error of a call
  that has created a block as `unavailable`, with the block's ID. `Append`, `BatchAppend`, `StreamAppend` and `Erase` were read for the same mistake, and do not have it.
- **Tests.** `TestTokenRevokedDuringTheAppendGetsItsReceipt`, `TestFailureAfterTheAppendIsUnavailable`.
- **Failed attempts.** None.
- **Cost.** One small allocation per call.
