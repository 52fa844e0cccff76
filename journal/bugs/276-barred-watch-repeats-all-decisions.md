# 276: a barred member's watch sent all its decisions again at a sibling

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With 40,000 tagged records, a reader that had an erasure from one node got every decision again from the
  next, with `may_repeat`.
- **Cause.** The fix of 30 took a node that had not found the erasure within 2 s for a restored one, although a pass of its search
  takes longer.
- **Fix.** Only a whole pass that began after the first such call proves that. The node runs it without pauses, and is
  `unavailable` for that cursor until it has found the erasures or ended the pass.
- **Test.** `TestSiblingThatHasYetToFindAnErasureRepeatsNoDecision`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** Such a watch waits for up to two passes over the tagged records.
