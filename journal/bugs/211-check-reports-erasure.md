# `lace check` took an erasure on a full node for corruption

- **Found by** a model that acted as a tester, on real processes. It was a regression of the fix of 124.
- **How it showed.** The check of a stopped full follower failed for a record that it had overwritten at the leader's word.
- **Cause.** Only memory recorded why the content was zeros.
- **Fix.** The node lists such records in `own/erased-ahead`, which only the check reads.
- **Test.** `TestNodeWithoutSpaceForTheLogErasesAndServesTheRecordsThatItHolds`.
- **Failed attempts.** None.
- **Cost.** A small file, rewritten at most once per tick while erasures arrive.
