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
- **What remains.** The term still counts if that disk starts without both answers. If the old history is the higher one, the cluster
  returns to it, and a second old disk then destroys the records since the restore, with no alarm. Two expected failures in the
  sequencer's tests show it. It has not been run on real processes.
  - On a voucher, with no override: the snapshot is of a paired node's replacement, with its promise and no entry, and it returns while
    the same two nodes are paired. `TestPartialCopyThatStartsOnAVoucherLosesNoRecord`.
  - On an override at that node, which the manual names as unsafe. The override raises the term, so the second disk won only after
    overrides in the old history had raised its term further. `TestPartialCopyThatStartsOnAnOverrideLosesNoRecord`.
