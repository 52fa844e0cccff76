# A counterparty's second ID gets a second approval of a trade

**Found by.** A model acting as tester.

**How it showed.** After a readmission, the inbox listed the successor's duplicate as `unmatched`, and `RecordVerdict` approved it.
While both IDs were active, `SubmitTrade` also approved the predecessor's duplicate of a trade with the successor.

**Cause.** The idempotency keys of a trade had the proposal's member ID. Only the plan read those of the predecessors.

**Fix.** The keys have the counterparty's first ID, so the own log admits one decision for all its IDs. The plan's loop is deleted.

**Test.** matching `TestNoIDOfACounterpartyGetsASecondApproval`.

**Failed attempts.** None.

**Cost.** One look-up in the roster for each key.
