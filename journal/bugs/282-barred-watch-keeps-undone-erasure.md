# 282: a barred member's watch missed an erasure that a restore had undone

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Another record was erased before the reader returned. The reader kept the first for erased, while the node
  listed it.
- **Cause.** The node compared only the number of such erasures with the cursor's.
- **Fix.** If their digest differs, it sends the decisions again with `may_repeat`.
- **Test.** decisions `TestDecisionIsSentAgainIfAnotherErasureFollowsTheRestoreThatUndidItsOwn`.
- **Failed attempts.** None.
- **Cost.** It caused [414](414-barred-watch-repeats-at-sibling.md).
