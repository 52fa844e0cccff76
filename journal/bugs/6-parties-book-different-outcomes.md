# 6: two honest parties booked different outcomes

**Found by** the models that develop the project, which had documented it as a limit. A model acting as tester reproduced it.

**How it showed.** Both followed "Before you book a commit", with step 1 at one node and step 2 at a sibling whose links had
stalled for under a second. One booked `committed`, the other `cancelled`.

**Cause.** `GetDecision` was answered from a view up to 3 s old, which lacked the conviction that the witness implied.

**Fix.** `GetWitnesses` shows only what two nodes hold, and `GetDecision` first reaches a sibling's frontier, compared by
hash.

**Tests.** apiserver `TestLookupFollowsTheSiblingsFrontier`; replica `TestBarriersTellBranchesApart`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
