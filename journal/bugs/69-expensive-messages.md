# Cheap messages blocked the replica's loop (bugs 69 and 70)

**Found by** a model acting as tester, with mock members beside real processes.

**How it showed.** No node of an organization was ready for most of 45 s.

- 69: a revoked member sent false proofs over document links. Each repeated a credential 255 times, and ended in an unknown root key.
- 70: a member sent 14 KB/s of unsigned ranges that contradicted its own range of 256 credentials.

**Cause.** Each message cost hundreds of signature checks before the cheap check that refused it. The refusal closed no link, since an honest node with another
roster or branch can cause it too. A link's budget counted messages and bytes, not their work.

**Fix.** A range's signature, the conflict and all root keys are checked before any credential. Package `timebudget` charges the time of whatever brings nothing new to
the sending member, whose links are not read while it is overdrawn. The other messages whose cost exceeded their size got bounds too: keys are checked with a set
and after the quota, a pack's declared block counts are limited by its bytes, a small pack is copied out of a large frame, and a sibling's repair precedes peers'.

**Tests.** replica `message_cost_test.go`, which counts reads and allocations, and advances the clock by reads.

**Rejected by argument.** Closing the link would cut off honest nodes. Charging admitted ranges would throttle the honest relays of a flood. One budget for messages and
fetches would stop a link's live ranges during an honest walk through ancestors.

**Cost.** Two reads of the clock per message. A member that is over its budget also has its valid ranges read late.
