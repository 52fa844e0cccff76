# 414: a barred member's watch repeated all decisions at a sibling

- **Found by** a model that acted as a tester, on real processes. The fix of bug 282 had caused it.
- **How it showed.** A revoked member erased two decisions in descending order while one node was down. A reader that had had the
  first resumed at that node, and got all other decisions again.
- **Cause.** Each node numbers such erasures as it finds them, and another digest was taken for a restore.
- **Fix.** The cursor has the history of the own chain's log, which each restore changes. In the same history, another order
  repeats only the erasures.
- **Test.** decisions `TestSiblingThatFindsErasuresInAnotherOrderRepeatsNoDecision`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** Eight bytes per cursor. Snapshots without a mark begin no history, so 282 can recur after those.
