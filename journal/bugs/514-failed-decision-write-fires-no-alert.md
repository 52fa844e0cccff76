# 514: a failed write of the decision states fired no alert

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With EIO on `states.db`, the node refused lists of decisions, stayed ready, and logged one warning a minute.
- **Cause.** `lace_storage_failures_total` counted only failures that close the data directory. The files below `api/` are retried in
  place.
- **Fix.** It also counts each failed open, write or fsync of a file below `api/`, which covers the reference index and the access log.
  A full disk is left to `LaceDiskFull`.
- **Test.** node `TestFailedWriteOfTheDecisionStatesCountsAsAStorageFailure`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None. The node stays ready, since it still serves appends.
