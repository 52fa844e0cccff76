# 480: a barred member's watch omitted its last decisions and erasures

- **Found by** a model that acted as a tester, once, in a recorded load with a conviction; the models that develop the project
  reproduced it on real processes.
- **How it showed.** A member was barred while it recorded and erased decisions. Its watches then ended in other decisions than
  its lists: in three runs with a publication every 80 ms, 1 to 9 were never added.
- **Cause.** A watch followed the records up to the member's last published block. A barred member never publishes the blocks that
  it has committed since then, while lists read the records.
- **Fix.** At a barred member, a stream's position also names the last unpublished block with a tag. The stream follows the records
  up to it, and the verdicts up to the published head, so those still arrive once if a revocation loses its effect.
- **Test.** decisions `TestWatchOfABarredMemberReportsItsUnpublishedRecordsOnce`,
  `TestRunningWatchReportsARecordThatIsCommittedAfterItsMemberIsBarred` and
  `TestCursorOfAnUnpublishedRecordIsRefusedOnceARestoreHasLostIt`.
- **Failed attempts.** None. Notices, as for erasures without a block, were rejected: they would not follow a decision's later changes.
- **Cost.** While a barred member is watched, each step of its decision states reads the own chain's end. A cursor is refused after
  a restore that has lost that unpublished block.
