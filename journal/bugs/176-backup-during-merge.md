# A backup that overlapped a merge had a log and an index that did not match

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `lace check` reported the restored directory as corrupt, and each node rebuilt the index.
- **Cause.** The backup checked for a rewrite before it sent the log, and read the manifest and the index afterwards.
- **Fix.** It reads all three, checks once, and then sends them. After a rewrite it reads them again, where it used to fail.
- **Test.** `TestBackupThatOverlapsAMergeHasMatchingFiles`.
- **Failed attempts.** None.
- **Cost.** The index is in memory together with the log.
