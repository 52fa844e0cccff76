# 184: a revoked member stayed a governor

- **Found by** a model that acted as a tester, on real processes. The fix of bug 17 had caused it.
- **How it showed.** A revocation was signed, a change of governors then seated its target, and the revocation was submitted. The
  member was barred and kept its seat, silently. One governor and that key then revoked a second governor.
- **Cause.** Whether a revocation removes a governor was decided when it was proposed. Since it outlasts its epoch, it can take
  effect under other governors.
- **Fix.** A revocation of version 3 whose member governs is a late removal: it drops that member's root keys, and the members'
  votes order it like any other. So does a late removal that ratifies it. The keys follow from the position alone, so both
  verifiers agree. No release has written version 3, so released documents keep their meaning.
- **Test.** roster `TestRevocationDropsTheKeyThatAConcurrentChangeHasSeated`,
  `TestLateRemovalDropsTheKeyOfAMemberWhoseRevocationItRatifies`, `TestRemovalsMergeInAnyOrderAndExportInOrder`, and five vectors
  in `updates.json`.
- **Failed attempts.** The first fix only refused both submissions and raised an alert, which left the race between two nodes.
  Dropping the key without a new position would let it sign a competing change at the old one.
- **Cost.** Such a race lowers the number of governors, and with it a threshold that was the smallest majority.
