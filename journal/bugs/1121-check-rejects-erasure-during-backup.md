# 1121: the simulator rejected a record that was erased during a backup

- **Found by** seed 9621965 of `TestSeedsWithContinuousBackup`, at commit 87786bd3: "P1: the content of ...:76 is in state 3", which is `lost`.
- **Cause.** The backup's round began at 6.000 s, and a client's erasure of the record was acknowledged at 6.061 s, before the round read it. The backup
  thus had neither the content nor the erasure's entry. The leader was cut off at 6.086 s, so no peer got the erasure's block. No record was lost that its
  owner had not erased. The [fault model](../../docs/fault-model.md#limits-of-a-restore) has stated this outcome since e5fe6420 at least, but the check of the
  continuous backup accepted only `available` and `erased`.
- **Change.** The check accepts `lost` only if a client has requested the erasure, the backup lacks the content, the erasure was not acknowledged before the
  backup's time, and its tag is neither in the backup nor in the chain that the peers return. The last condition needs the record's salt, from a read that the
  load starts before each erasure. The product is unchanged.
- **Rejected.** A round that starts again when it meets a later erasure might never end under steady erasures.
- **Test.** Simulator `TestRecordThatIsErasedDuringABackupIsLostUnlessAPeerHoldsTheErasure`. Its unpublished case fails with the earlier check and the seed's
  message. Its published case requires `erased`, and that the exception does not apply.
