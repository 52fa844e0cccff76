# 266: a cursor of the access log skipped new entries after a rollback

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a node's disk had returned to a snapshot, a reader's cursor omitted 30 of 30 later reads, without an
  error.
- **Cause.** The cursor identified its file by the first bytes, which an earlier state of that file shares.
- **Fix.** It has a checksum of the 256 bytes before its offset, and stays at the end of a file until the next has a line. If those
  bytes are gone or differ, the read starts the whole log again, since the rollback can reach into earlier files.
- **Test.** `TestCursorSkipsNothingAfterARollback`.
- **Failed attempts.** None.
- **Cost.** Such a reader gets the surviving entries again.
