# 181: `lace status --wait` never succeeded for a barred member

**Found by** a model acting as tester.

**How it showed.** The procedures for an erasure and a restart stopped at that command, although `/readyz` passed.

**Cause.** `GetStatus` required an empty alarm, while `/readyz` exempts a node that serves reads, erasures and backups.

**Fix.** `GetStatus` has the same exemption, and the command waits for no publication of a barred member.

**Test.** endtoend `TestMemberThatWasRevokedWhileOfflineLearnsWhy`.

**Cost.** `ready` is now true at such a node; `barred_reason` tells it apart.
