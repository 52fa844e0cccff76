# 300: one old disk stopped both intact nodes of a joint restart

- **Found by** a model that ran the simulator (seed 932541 of f733e9d).
- **How it showed.** All three nodes restarted, one on a disk from before a restore. The two intact nodes waited for good, also
  after that disk was emptied, and their status asked the operator to empty them.
- **Cause.** The first fix of [214](214-old-disk-beside-second-fault.md) took any sibling's other block at the sequence of the
  last own block for proof that this node's graph was old. Here that sibling had the old disk.
- **Fix.** A contradiction counts only from a sibling in the same history, or at a node whose log has no data.
- **Test.** simulator `TestOldDiskThatContradictsTheChainStopsNoSiblingOfAJointRestart`.
- **Failed attempts.** None.
- **Cost.** None.
