# 144: two errors lacked the documented `erased_id`

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The unary `Append` never returned it, and a batch omitted it with `already_exists`.
- **Cause.** Only a batch's `failed_precondition` set it.
- **Fix.** The result says whether the key's record is erased, whichever the code. The unary call sends the `ItemError` as a
  detail.
- **Test.** endtoend `TestRecordsAndDecisions`.
- **Failed attempts.** None.
- **Cost.** None.
