# 191: a lagging node refused a valid commit for good

**Found by** a model acting as tester.

**How it showed.** A party approved and was revoked with a later last good block. A node with a full disk had the revocation
but not that block, and refused the commit as `disputed`, while its siblings showed `approved`.

**Cause.** Only the refusal of a pending decision followed a sibling's frontier. `disputed` rests on an absence too, and so
does the acceptance of a verdict on a proposal that is not closed.

**Fix.** Every verdict first reaches a sibling's frontier of the proposer and the parties.

**Tests.** apiserver `TestVerdictFollowsTheSiblingsFrontier`.

**Cost.** A round trip to a sibling per verdict. A node that lags answers `unavailable`, also to a retry.
