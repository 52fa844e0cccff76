# 29: two kinds of reverted index sector never healed

- **Found by** the models that develop the project, who recorded it as a limit; a model that acted as a tester reproduced it.
- **How it showed.** A reverted slot of a record that a barred member had erased stayed `unavailable`. A reverted sector of
  `log.index` left repairs pending for ever.
- **Cause.** The first had no erasure key by which to recognize it. The second described uncommitted entries that a later leader
  had replaced, so the node asked its siblings for bytes that none held.
- **Fix.** The census of bug 108 covers the first. For the second, a checkpoint writes only the slots of committed entries. Each
  slot is then written with one value, and a reverted one is zeros, which rebuilds the indexes.
- **Test.** ownchain `TestRevertedSlotAndContentOfAnErasedRecordAreNeverRead` and
  `TestEntryIndexHoldsNoSlotThatALeaderCanReplace`.
- **Failed attempts.** Rejected on paper: a rebuild once both siblings report other bytes. A region that is corrupt on all three
  would then end the log there on all three.
- **Cost.** None.
