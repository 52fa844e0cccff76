# 201: after a rolling restart, a cut-off organization exported no own block

**Found by** a model acting as tester.

**How it showed.** Three ready nodes answered that no other organization had confirmed a block which each had exported
before.

**Cause.** Only memory kept the last own block that a peer had confirmed.

**Fix.** Siblings report that block in `FrontierAnswer`, and a node adopts it once it holds that hash.

**Tests.** replica `TestRestartedNodeLearnsFromItsSiblingsWhatAPeerHolds`.

**Cost.** About 45 bytes per answer. After a joint restart of all three nodes, exports still wait for a peer, as signing
does.
