# A revoked token went on downloading a backup

**Found by** two models acting as testers, with real processes.

**How it showed.** A client read 64 KiB of a backup. After `lace token revoke` and a reload, it read the other 100 MiB.

**Cause.** The backup checked the token once, outside the interceptor that checks each message of a stream. A read that waits for a block had the same gap.

**Fix.** The backup checks both of its rights at each write, and every read checks before its response. Backups, watches and exports also check once a
second, so an idle or stalled one ends too.

**Test.** apiserver `TestRemovingATokenOrItsRightEndsItsBackup`.

**Cost.** One timer per open stream. A refused backup has the JSON error of the other calls, in place of plain text. The client still gets what the socket buffers hold.
