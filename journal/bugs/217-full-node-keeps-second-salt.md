# A node without space for the log removed only the first erased decision

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 124.
- **How it showed.** The salt of a decision that was erased later stayed in `states.db` while the disk was full.
- **Cause.** The first removal adds a row at the sequence of the erasure's block, which that node cannot read, so each later sweep
  failed as a whole.
- **Fix.** A sweep ends at the last record that the states have read.
- **Test.** `TestSuccessiveErasuresLeaveTheFileWhileTheLogIsSuspended`.
- **Failed attempts.** None.
- **Cost.** None.
