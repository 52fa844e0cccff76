# 461: an empty node waited for the graph of a disk from before a restore (fixed, except in a joint restart)

- **Found by** a model that acted as a tester, as a lead. The models that develop the project reproduced it in the simulator.
- **How it showed.** One node started with a disk from before a restore and another with none. The empty node copied the log but
  never became ready, so no node served reads of the graph. If the third node restarted too, all three waited.
- **Cause.** A node skips the graph of a sibling from another history, but compared the histories only when an answer arrived. A
  short log is copied before the next answer, and an empty one has no history.
- **Fix.** It compares them again once its log is recovered. The joint restart stays open. Each of the two disks with data then
  sees an empty sibling and one from another history, and two restores of one backup have no order, so neither can tell that it is
  the current one. All three ask the operator to empty the old disk, after which all three continue.
- **Test.** simulator `TestEmptyNodeRecoversBesideADiskFromBeforeARestore` and
  `TestJointRestartWithAnEmptyAndAnOldDiskContinuesOnceThatIsEmptied`. `joint_restart_beside_old_and_empty_disks.py` in
  `testdata/known-issues` is expected to fail.
- **Failed attempts.** Rejected on paper: letting the peers decide, since a held graph has no link to them, and a dishonest one
  could name the old disk.
- **Cost.** None.
- **Closed** by the [cluster ID](../cluster-id.md), which replaced the rules above.
