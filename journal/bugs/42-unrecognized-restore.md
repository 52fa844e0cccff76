# 42: a restore passed for a restart, or missed a later peer

**Found by** the models that develop the project; reproduced by a model acting as tester.

## Volume snapshots

**How it showed.** All three volumes returned from snapshots while the only peer with the last blocks was cut off. Half of the
peers confirmed the chain, a sequence was signed again, and the member was convicted.

**Cause.** Three snapshots are, byte for byte, a joint restart at the time of the snapshot. A bootstrap after a total loss
likewise equals a first start. If every such start waited for every peer, one dead peer would block appends after a power loss.

**Fix.** Only the operator knows, so the procedures include the offline command `lace mark-restored`.

**Test.** endtoend `TestMarkedNodesWaitForTheOnlyPeerWithTheirLastBlock`.

**Cost.** One more step in those two procedures. Without it, the nodes notice the restore only when a peer delivers a later own block.
