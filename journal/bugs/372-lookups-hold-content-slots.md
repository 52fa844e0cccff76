# 372: lookups of a proposal's terms excluded reads of content

- **Found by** the models that develop the project, by reading the fix of bug 164, which had caused it.
- **How it showed.** While a node's decision states lagged, as during their rebuild, each call by a proposal's ID held one of the
  32 slots of `GetContent` for 2 s.
- **Cause.** The lookup waited for the states inside its slot.
- **Fix.** It waits between two reads, and holds a slot only for those.
- **Test.** apiserver `TestLookupOfTermsWaitsForTheDecisionStatesWithoutASlot`.
- **Failed attempts.** None.
- **Cost.** None.
