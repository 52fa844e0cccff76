# 596: a snapshot of a node that was copying the log brought an old history's term back

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A replaced disk was snapshotted while it copied entries from before a restore. After a later restore, which drew
  a lower history, that snapshot returned. All three were ready, but in the old history, and a second rollback then destroyed records.
- **Cause.** The disk had the old history only in its term. Its log was not outvoted, and Raft passed the term on.
- **Fix.** A stored term is ignored, by its node and by starting siblings, if its history is higher than that of the node's last entry
  and of both siblings' terms. Nothing is committed in such a history, and recovery already allows for a lost term and vote. The term
  of a node that has started Raft always counts, since a rolled-back sibling can have voted for it.
- **Test.** sequencer `TestTermOnADiskFromBeforeARestoreReturnsNoOldHistory`.
- **Failed attempts.** None.
- **Cost.** One flag in the recovery answer.
- **What remains.** By reading, the term still counts if that disk starts without both answers, on a voucher or an override.
