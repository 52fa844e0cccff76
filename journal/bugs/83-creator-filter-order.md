# 83: with a `creators` filter, blocks preceded their ancestors

**Found by** a model acting as tester.

**How it showed.** At a node that had caught up by packs, a list or watch of two creators returned totally ordered blocks as
0 2 5 8 11 3 6, for good.

**Cause.** Merged ranges of one group depend on each other in cycles, and are sorted block by block. The scan dropped the
other creators' ranges before that sort, which then missed every dependency through them.

**Fix.** A group with selected ranges of several branches is read whole, sorted and then filtered.

**Tests.** feed `TestCreatorFilterKeepsTheOrderThroughAnUnselectedCreator`. The random tests had checked direct predecessors
only.

**Cost.** Such a filter reads the other creators' ranges of those groups too, up to about 8 MiB per page. A filter of one
unforked creator is unchanged.
