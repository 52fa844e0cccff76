# 267: each erasure of a lost record made all three nodes rebuild their decision states

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a restore, such an erasure stopped the lists for 6 to 8 s with 60,000 decisions. It also sent
  `CHANGE_KIND_LOST` for unrelated records, and no change for the erased one.
- **Cause.** The block of bug 174 had tags and named no sequences, which is how the decisions recognize an erasure that a restore
  has adopted.
- **Fix.** The block names the lost sequences too, which erases nothing. A watch reports those of decisions as erased, with
  `may_repeat`. A decision that was reported as lost is sent again when it returns.
- **Test.** `TestErasureOfALostRecordIsReportedAndKeepsTheStates`, `TestDecisionThatWasReportedAsLostIsSentAgainWhenItReturns`,
  sequencer `TestErasureOfALostRecordSurvivesTheRestoreOfANewerBackup`, and the tester's script.
- **Failed attempts.** None.
- **What remains.** A lost proposal is erased without the check that it is closed, since its verdicts cannot be read without its salt.
  Such a check would refuse the erasure for good. The proposer needs a party's disclosure to close it, before the erasure as after it:
  endtoend `TestOpenProposalThatWasErasedWhileLostIsClosedByItsDisclosure`. `open_proposal_is_erased_while_lost.py` in
  `testdata/known-issues` is expected to fail.
- **Cost.** After such a change, imported decisions arrive with `may_repeat` instead of continuing exactly.
