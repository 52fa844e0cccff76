# 240: the Go client's empty `BatchAppend` returned no `head_id`

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The call succeeded with an empty ID.
- **Cause.** The client sent every batch through `StreamAppend`, which has no such field.
- **Fix.** A batch without records uses the unary call.
- **Test.** endtoend `TestRecordsAndDecisions`.
- **Failed attempts.** None.
- **Cost.** None.
