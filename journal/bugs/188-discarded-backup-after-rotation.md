# 188: the fix of 170 did not hold after a key rotation

**Found by** a model acting as tester.

**How it showed.** As [170](170-backup-of-discarded-history.md), with the old signing key destroyed after the first restore.

**Cause.** `lace restore` kept the own blocks whose key was gone, on the premise that a key is destroyed only after a peer has stored
its blocks. The peers had stored other blocks of that key.

**Fix.** The exception is deleted. Where the premise holds, the blocks return from the peers.

**Test.** endtoend `TestBackupOfADiscardedHistoryRaisesTheAlarmAndConvictsNobody`, which now rotates the key.

**Cost.** If the peers have lost those blocks too, they can be signed again only in one range with the next rotation.
