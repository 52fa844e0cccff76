# 170: restoring a backup of a discarded history convicted the member

**Found by** a model acting as tester.

**How it showed.** A member that was cut off appended, took a backup and lost its nodes. It restored an older backup and appended.
When it later restored the newer backup, its peers convicted it within seconds.

**Cause.** That backup's graph held signed own blocks that no peer had. A node serves its whole graph before its chain is confirmed.

**Fix.** `lace restore` removes the own blocks after the last one that another member points to. All other
blocks stay, since the backup can be their only copy. A contradiction between the log and the peers then raises the signing alarm.
The rule needs nothing but the graph, so it covers the backups of earlier releases. A barred or sole member keeps its blocks.

**Rejected.** Withholding the own chain at run time: ranges, packs, repairs and conflicts all carry signatures. Cutting the backup
at the last block that a peer has confirmed: a node that restarts in a partition does not know it.

**Tests.** endtoend `TestBackupOfADiscardedHistoryRaisesTheAlarmAndConvictsNobody`; blockstore `TestCopyOmitsOnlyTheUnwitnessedEndOfAChain`.

**Cost.** A restore reads the graph backwards to the last witnessed own block, and rewrites it from there if later ones exist.

**What remains.** Three volume snapshots of the discarded history are used as they are, and still convict. So can a merged range
that holds both witnessed and discarded blocks.
`marked_snapshots_of_discarded_history_convict.py` and `restore_keeps_end_of_merged_range.py` in `testdata/known-issues` are expected to fail.
