# 214: the fix of 187 released an old disk's graph in three cases

**Found by** a model acting as tester, against the fix of [187](187-old-disk-publishes-discarded-blocks.md).

**How it showed.** The member was convicted when the old disk met an empty sibling, or two siblings restored from a current backup,
or when only `graph/` was old.

**Cause.** Two exemptions were wider than their reasons, and the log's history was taken for the graph's.

**Fix.** Both siblings must be empty, and restoring siblings release only a node whose log has no data. A sibling also answers if
it has committed another block at the sequence of the node's last own block, which then keeps the graph withheld.

**Test.** simulator `TestDiscardedBlocksStayWithheldBesideASecondFault`.

**Cost.** A disk with data from another history must be emptied before a restore of its two siblings completes.

**The first fix left the third case open** when no sibling had applied the sequence: after a joint restart, or while the chain was
shorter than the old graph. A model acting as tester showed both with random restores. Accepting only a sibling's match would have made
three restarted nodes wait for each other, since Raft did not start beside a held graph.

**Second fix.** A shared history starts Raft, and no longer releases the graph. That takes a committed chain with the graph's last own
block, the node's own or a sibling's. A contradiction raises the alarm, and the siblings then recover their graphs from each other.
A graph that continues the chain is released only while the chain is unconfirmed, so that its blocks are adopted.

**Tests.** simulator `TestOldGraphBesideACurrentLogShowsNoDiscardedBlock` and `TestOldGraphThatContinuesAnIdleChainStopsNoRestartedSibling`.
The seeds now also return an old graph alone, and exempt its node from inspection only while it has no link and would show no such block.

**Cost.** After a joint restart, the graphs link only after the election.
