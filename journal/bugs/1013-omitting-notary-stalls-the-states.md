# A notary that omits a member stalls the decision states

**Found by.** A model acting as tester, by measuring a case that the notaries' author had named.

**How it showed.** One notary was silent, and another had 20,000 stamps (two hours) without the busy party. After a restart, one step over 200 closed decisions took 29 s,
during which lists and watches are `unavailable`.

**Cause.** Each decision read the notary's chain to its end, and the cache holds 2,000 stamps.

**Fix.** No stamp covers a block before one covers its ancestor, so the searches for one member share their progress. The first takes 134 ms, and that step 10 ms.

[Summaries of the chain](../notaries.md#dishonest-notaries) have since replaced that.

**Test.** stamps `TestShortSearchEndsAndALongOneReadsTheChainOnce`.
