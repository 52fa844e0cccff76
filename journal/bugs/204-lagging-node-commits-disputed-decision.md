# 204: a follower committed a decision that its sibling had shown as disputed

**Found by** a model acting as tester.

**How it showed.** A follower's links stalled for 0.3 s while the only approver was revoked. After the leader had shown
`disputed`, the follower signed the commit.

**Cause.** That the approver is not barred is a negative lookup, which passed no barrier. The cause is that of
[191](191-lagging-node-refuses-commit.md).

**Fix.** Every verdict first reaches a sibling's frontier and documents.

**Tests.** apiserver `TestVerdictFollowsTheSiblingsFrontier`.

**Cost.** As for 191.
