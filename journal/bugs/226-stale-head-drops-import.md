# 226: an import that started at a stale node took an older file's blocks for its own

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A paused follower resumed as a second account began to import a file with the base name and the first lines
  of an earlier one. The import exited with 0, and three of its four records were never stored.
- **Cause.** The fix of bug 137 answered an empty `BatchAppend` from the node's status, without a barrier and also during an alarm.
  The import accepts every unclaimed duplicate above that head.
- **Fix.** The head is read like a record: after the sequencer's read barrier, and not while an alarm refuses reads.
- **Test.** apiserver `TestEmptyBatchReturnsOnlyTheQuorumsHead`; simulator `TestStaleNodeReturnsNoOldHead`.
- **Failed attempts.** None.
- **Cost.** One read barrier per import without `--name`.
