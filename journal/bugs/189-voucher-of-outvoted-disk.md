# 189: the voucher on an outvoted disk stopped both intact nodes

**Found by** a model acting as tester, against the fix of [54](54-rollback-across-restore.md).

**How it showed.** A disk that was paired before a restore returned. Its former partner worked only with it, and no node was ready.

**Cause.** The partner accepted the voucher of an outvoted sibling, which never starts Raft and so never answered a release.

**Fix.** An outvoted answer has no voucher. A node that waits for an operator still grants releases, once both siblings have answered it.

**Test.** sequencer `TestVoucherOnADiskFromBeforeARestoreDoesNotStopItsSiblings`.

**Cost.** None.
