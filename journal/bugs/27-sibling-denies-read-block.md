# 27: a sibling denied a block that the client had just read

**Found by** the models that develop the project, which had documented it as a limit. A model acting as tester reproduced it.

**How it showed.** Without any fault, 7.5% of immediate reads at a sibling were `not_found` or a complete list without the
block. `lace` also printed the stale answers of two nodes that reached only each other.

**Cause.** A negative answer could be 3 s old, and of any age with `Lace-Accept-Isolated`, which the client added by itself.

**Fix.** The two barriers. The header is ignored, and the client no longer sends it.

**Tests.** endtoend `TestSiblingDeniesNoBlockThatAClientHasRead`; replica
`TestFrontierBarrierCoversWhatTheSiblingsHaveShown`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
