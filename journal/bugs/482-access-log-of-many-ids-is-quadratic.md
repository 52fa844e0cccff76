# 482: `lace access-log --from-file` took minutes for the IDs of one erasure

- **Found by** a model that acted as a tester, as a lead; the models that develop the project reproduced it on real processes.
- **How it showed.** After an erasure of 4,000 records, the search for their IDs took 95 s on a busy machine.
- **Cause.** The command made one search per ID, and each returned the erasure's entry with all of its IDs.
- **Fix.** `ListAccessLog` takes up to 256 IDs, and returns each entry once.
- **Test.** apiserver `TestSearchForSeveralIDsReturnsEachEntryOnce`, accesslog `TestPagesSpanSegments`, endtoend
  `TestSearchOfManyIDsTakesOneSearchPerGroup`.
- **Failed attempts.** None. Filtering the whole log in the command was rejected, since its time would grow with the log.
- **Cost.** A new field of the request. The command orders its output by groups of 256 IDs, not by ID. A node of an earlier
  release answers each group with its whole log.
