# 156: reads spent the reserve of a full disk (partly open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After 45,000 content reads with a reserve of 8 MiB, no byte was free, and erasures and backups failed at all
  three nodes.
- **Cause.** Each read adds an entry to the access log, whatever the space.
- **Fix.** Entries for reads and for intended appends stop at a quarter of the reserve, and their calls are `unavailable`.
  Erasures, backups and administration keep the rest. From three quarters on, the log compresses each MiB, and writes no index.
  With that reserve, a node then served 447,000 reads of one record, in place of 35,000. A distinct ID takes about 55 bytes.
- **Test.** `TestReadsLeavePartOfAFullDisksReserveToAdministration`, `TestLogOnAFullDiskIsCompressedAndKeepsEveryEntry`,
  `TestBackupHasASegmentThatIsCompressedMeanwhile`. `access_log_without_space_ends_reads.py` shows the rest.
- **Failed attempts.** None. No fix removes the limit: each read is logged before its response, and the disk is finite. Logging
  only the first of equal reads, or sending entries to the node's lossy standard error, would break that promise.
- **Cost.** A log shipper must also take `*.jsonl.gz`. A search decompresses each such segment.
