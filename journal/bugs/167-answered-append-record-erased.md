# 167: an answered record that was made with `Append` could be erased while open

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `Append`, `Disclose`, an approval by another member, `Erase`: the erasure succeeded, and the decision stayed
  `pending` at that member.
- **Cause.** The check for open proposals covered only records with a tag. Nothing in the chain marks another record as disclosed.
- **Fix.** `CheckUnanswered` looks up the verdict tags of all members for each untagged record that has terms. A query now decodes
  each page of the index once for all its keys. A call that times out saves its progress for a retry at that node, so no batch is too large.
  Records without terms, which most erasures have, are searched for at most 2 s, and a failure of that search stops no erasure.
  A node that is low on space limits the other search too, but only while no linked sibling has space. Otherwise it answers
  `unavailable`, and the client asks that sibling.
- **Test.** apiserver `TestFullNodeSkipsTheSearchForAnswersOnlyWithoutASiblingWithSpace`, `TestAnsweredRecordWithoutATagIsErasableOnceClosed`, `TestRetriesOfAnErasureContinueItsSearch`, refindex
  `TestVisitOfManyKeysEqualsAScanAndReadsEachPageOnce`, endtoend `TestAnsweredRecordWithOrWithoutTermsIsErasableOnceClosed`, and the tester's script on real processes.
- **Failed attempts.** The first prototype decoded a page per key and started again at each retry: 23 s for that batch, against a
  limit of 5 s. A replicated mark for disclosed records was rejected: each disclosure and export would become a write, a restore
  would lose marks, and an application that discloses all its records would still need this search.
- **Cost.** Erasing a record with terms reads its content, and needs a sibling's frontier and a current index. With 300 members
  and 299,000 tagged blocks, 4,096 records take 5 s of CPU time (`BenchmarkErasureCheck`, on an overloaded machine), two thirds of
  it for the tags. Erasing records without terms takes up to 2 s longer per call. A client that reaches only a full node cannot erase
  records with terms while a sibling has space.
- **Later.** The 2 s limit let an answered record pass, and the search took 44% of a leader's CPU time.
  [Marks of disclosures](../disclosure-marks.md) replaced both, and the first of the tests above by `TestFullNodeErasesADisclosedRecordOnlyWithAbandon`.
