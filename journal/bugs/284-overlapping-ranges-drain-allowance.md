# 284: one forker spent an honest sponsor's allowance on blocks that the node held

- **Found by** a model that acted as a tester, with a mock member beside real processes and the smallest quota. The fix of
  [bug 232](232-backlog-from-creator-throttled.md) had opened it to a range's own creator.
- **How it showed.** The mock sent each block that a sponsor needed in a range with 29 blocks that the node held. The sponsor paid
  4.3 MB for blocks that cost 0.3 MB, and its next record that needed a fork was still missing after 60 s.
- **Cause.** The resolver planned the whole range, and the held prefix was trimmed only afterwards, when the batch was stored.
- **Fix.** The resolver plans each range without its held prefix and that prefix's credentials, as a closed pack is planned: for
  every sender, on the main branch and on forks. Ranges that overlap within one batch need no rule, since the batch's verification
  rejects them before the plan is committed.
- **Test.** ancestry `TestSponsorPaysNothingForTheStoredPrefixOfARange`.
- **Failed attempts.** None.
- **Cost.** One more lookup for each planned range of several blocks, and a binary search for one that overlaps the store.
