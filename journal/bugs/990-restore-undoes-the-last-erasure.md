# A restore from the continuous backup undoes the last erasure

**Found by.** `TestDisasterTakesOnlyTheLastSeconds`, in 1 of 7 runs with 15 erasures per second.

**How it showed.** All three disks were destroyed just after an erasure was acknowledged. After the restore its record was readable again.

**Cause.** The backup follows by up to 2 s, and the erasure's block, from which a restore repeats it, had not yet reached a peer. The manual stated that limit.

**Fix.** With a continuous backup, `Erase` answers once two nodes of a peer hold its block, or after 3 s, by when a working backup has it.
Waiting for the backup alone would take over a second each time, and followers do not know its progress. Refusing after 3 s would let a partition prevent erasures.

**Left.** An erasure can still be undone if the peers and the store are both away, or within 2 s at a member that is barred or alone. A read can show `erased` before the call returns.

**Test.** endtoend `TestRestoreFromTheContinuousBackupUndoesNoAcknowledgedErasure`.

**Cost.** A publication and a round trip to a peer per call, and 3 s in a partition. Nothing changes without the backup.
