# 596: a snapshot of a node that was copying the log brought an old history's term back

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A replaced disk was snapshotted while it copied entries from before a restore. After a later restore, which drew
  a lower history, that snapshot returned. All three were ready, but in the old history, and a second rollback then destroyed records.
- **Cause.** The disk had the old history only in its term. Its log was not outvoted, and Raft passed the term on.
- **Fix.** A stored term is ignored, by its node and by starting siblings, if its history is higher than that of the node's last entry
  and of both siblings' terms. Nothing is committed in such a history, and recovery already allows for a lost term and vote. The term
  of a node that has started Raft always counts, since a rolled-back sibling can have voted for it.
  A node with such a term does not start on its partner's voucher, but waits for the third answer.
- **Test.** sequencer `TestTermOnADiskFromBeforeARestoreReturnsNoOldHistory` and `TestPartialCopyThatStartsOnAVoucherLosesNoRecord`.
- **Failed attempts.** None.
- **Cost.** One flag in the recovery answer. A paired node that crashes as it begins a history, before its partner has that term, waits
  for the third node or an override.
- **What remains.** The term still counts after an override at that node, which the manual names as unsafe. If the old history is the
  higher one, the cluster returns to it. A second old disk then destroys the records since the restore, if overrides in the old
  history had raised its term further. `TestPartialCopyThatStartsOnAnOverrideLosesNoRecord` is expected to fail.
- **Closed** by the [cluster ID](../cluster-id.md), which replaced the rules above.
