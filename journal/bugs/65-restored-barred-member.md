# 65: a restored barred member needed an override after every restart

**Found by** a model acting as tester.

**How it showed.** After a restore and `lace override peers`, each restart made reads `unavailable` again. The status said only "convicted or revoked".

**Cause.** `RESTORED` was cleared when the node was ready to sign, which a barred member never is.

**Fix.** The mark is cleared when the chain is confirmed ([56](56-restart-ends-restore-wait.md)). The status names the wait and the
override. A barred member detects no restore, since the later blocks in its graph can be those of a stolen key.

**Test.** sequencer `TestRestoredBarredMemberNamesItsWaitAndNeedsOneOverride`.

**Cost.** None.
