# 380: a watch whose cursor named a lost branch skipped verdicts

- **Found by** a model that acted as a tester, by reading; the models that develop the project reproduced it in a test of the
  package.
- **How it showed.** A cursor named a block on a proposer's fork, which a restore had lost. The node held the other branch, with a
  commit at a lower or equal sequence. The watch never reported that commit. If the proposer was not barred, since no proof
  survived, the watch was `unavailable` for good.
- **Cause.** A head that did not arrive within 2 s was taken to lie on the node's main branch.
- **Fix.** Such a head proves nothing, so the cursor drops its member, and the decisions of that member are sent again with
  `may_repeat`. That also applies to an unbarred member of which the node holds another block at that sequence. The cursor
  remembers the head, and flags the verdicts up to its sequence, since a peer can still return them.
- **Test.** `TestCursorOfALostBranchSkipsNoVerdictOfTheOtherBranch`, `TestVerdictThatReturnsAfterItsLossIsFlagged`.
- **Failed attempts.** None. Sending all decisions again, as after an undone erasure, was rejected: an application reviews each
  repeated commit.
- **Cost.** One repetition of that member's decisions, also if only the end of an unforked chain is lost, and one pass over all
  rows. Cursors have a new version; earlier ones still work.
