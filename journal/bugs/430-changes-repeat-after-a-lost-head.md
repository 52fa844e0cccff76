# 430 and 431: after a lost head, changes of a decision still repeated without `may_repeat`

- **Found by** a model that acted as a tester, on real processes, against the fix of
  [428](428-lost-commit-repeats-without-flag.md).
- **How it showed.** A member was restored, and imported a decision again. A party's approval that was lost and given again
  (430), or the decision's addition and approval after the proposer had lost a head (431), arrived twice without the flag.
- **Cause.** The flag depended on who gave a verdict, and on the proposer's head, which the cursor had dropped. For the first
  reason, another party's approval could also make a decision `approved` or `committed` a second time.
- **Fix.** One rule for each decision, not for each verdict: if it involves a member with a lost head and can be from before the
  loss, all its later changes have the flag. It can be unless both its record and its proposal follow what the cursor had then.
- **Test.** decisions `TestEveryChangeOfADecisionFromBeforeALostHeadIsFlagged`; the tester's two scripts.
- **Failed attempts.** The two fixes of 428.
- **Cost.** More first changes of that member's open decisions need a review, including the own ones.
