# 428: a commit that was lost and given again arrived twice without `may_repeat`

- **Found by** a model that acted as a tester, on real processes. The fixes of 380 and 421 had opened it.
- **How it showed.** A reader had booked a commit that two restores then lost everywhere. The proposer committed again, and the
  watch reported that as a first commit.
- **Cause.** Only verdicts up to the lost head's sequence were flagged.
- **Fix.** The cursor also keeps the own chain's end at the loss, and flags every verdict of that member on a decision from before
  it.
- **Test.** decisions `TestVerdictThatIsGivenAgainAfterItsLossIsFlagged`; the tester's script.
- **Failed attempts.** The first fix went only by the own record, and missed a decision that was imported after the restore. The
  second added the proposal's sequence, and left bugs [430 and 431](430-changes-repeat-after-a-lost-head.md).
- **Cost.** The first commits of that member's decisions that were open at the loss are flagged too, and need a review.
