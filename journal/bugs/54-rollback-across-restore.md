# 54: a disk from before a restore destroyed later records

**Found by** a model acting as tester.

**How it showed.** Restore by the guide, acknowledge 30 records, and restart all three nodes with one disk rolled back to
before the restore. All three were ready, and the records were gone from every disk.

**Cause.** A restored log continued from the backup's last Raft term. The discarded log had higher terms, so Raft took it
for the more recent one.

**Fix** (`own/cluster/history.go`, `own/sequencer/restore.go`). The upper 32 bits of a term number the log's history.

1. A restored or bootstrapped node starts 2^20 to 2^21 terms higher. Otherwise the empty entry of its first leader can have
   the index and term of a discarded entry, and Raft would take the two logs for equal up to there.
2. The leader waits until all three logs hold its term, moves to a higher random history, and waits for all three again.
   Only then does it adopt blocks or confirm. With two logs, a lagging node and the old disk would form a majority.
3. Raft overwrites a disk from a lower history, or the node stops if it has checkpointed discarded entries.
4. Two restores of one backup have no order. A log in a higher history is outvoted if neither sibling has a term in that
   history. A voucher does not replace the second answer while the two nodes disagree in this way.

**Rejected.**

- A fixed increase cannot separate two restores of one backup, and the guarantees assume nothing about clocks.
- A prototype drew the history at each start with a mark. That misses a restore which the nodes detect later, and spends
  history numbers in a crash loop. It also compared only last entries, so a crash after the leader's first write outvoted the leader.

**A regression of the first version.** Followers learned of the confirmation at their next tick. If the ready leader failed
before that, they waited for all three nodes again. The leader now answers their last queries as soon as it confirms.

**Tests.** sequencer `TestTwoNodesContinueIfTheLeaderFailsRightAfterABootstrap`,
`TestDiskFromBeforeARestoreDestroysNoLaterRecord` (a restore, a second restore, a bootstrap, unmarked
snapshots), `TestRestoreSurvivesAPowerLossAtEachStep`, `TestRestoreNeedsAllThreeLogsUnlessOverridden`.

**Cost.** A first start or a restore takes one more election, and needs all three nodes until it is confirmed. Terms are
numbers of up to 19 digits. No file format changes. A restore by an earlier release has no history number, so a disk from
before that restore can still win.
