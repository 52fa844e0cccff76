# 214: the fix of 187 released an old disk's graph in three cases

**Found by** a model acting as tester, against the fix of [187](187-old-disk-publishes-discarded-blocks.md).

**How it showed.** The member was convicted when the old disk met an empty sibling, or two siblings restored from a current backup,
or when only `graph/` was old.

**Cause.** Two exemptions were wider than their reasons, and the log's history was taken for the graph's.

**Fix.** Both siblings must be empty, and restoring siblings release only a node whose log has no data. A sibling also answers if
it has committed another block at the sequence of the node's last own block, which then keeps the graph withheld.

**Test.** simulator `TestDiscardedBlocksStayWithheldBesideASecondFault`.

**Cost.** A disk with data from another history must be emptied before a restore of its two siblings completes.

**What remains.** An old `graph/` beside a current `own/` is still shown if the first sibling to answer has not applied that sequence.
Accepting only a sibling's match would make three restarted nodes wait for each other.
