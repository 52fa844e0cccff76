# 30: no watch reported the erasure of a barred member, or of a lost record

- **Found by** the models that develop the project, as a limit.
- **How it showed.** A barred member erased a decision, which left its lists while its watches stayed silent. A slow reader never
  learned of an erasure whose record a restore then lost.
- **Cause.** A watch orders erasures by their blocks. A barred member signs none. An adopted erasure names a record only through
  its salt, which is lost with the record.
- **Fix.** Both become notices, which each node numbers as it finds them. A cursor holds their count and a digest that ignores
  their order, so a sibling with the same set continues, and any other repeats with `may_repeat`. Which lost record an erasure has
  named cannot be known, so each candidate is reported as `CHANGE_KIND_LOST`. The search for erasures without a block now covers
  verdicts, and runs once more after a revocation has become void: such a record stayed listed, with its salt.
- **Test.** `TestWatchReportsABarredMembersErasuresOnAnyNode`, `TestWatchNamesTheLostRecordsThatAnUnreadErasureMayHaveNamed`,
  `TestErasureWithoutABlockIsFoundAfterItsRevocationHasLostItsEffect`,
  `TestDecisionIsSentAgainIfARestoreUndoesItsErasureWithoutABlock`. `TestWatchEndsInTheListedStatesAfterAnyRestores` now requires
  each erasure as erased or lost.
- **Failed attempts.** None. Reporting the candidates as erased was rejected: an application would delete the only copy of terms
  that were merely lost. The Raft index would order a barred member's erasures, but does not survive a restore.
- **Cost.** A new kind of change and a new cursor format. A barred member's node reads its tagged records again and again, and any
  node once per start if the network has a void amendment.
