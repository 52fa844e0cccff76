# 511: a disk from before a restore won with an empty node's vote

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One node started with a disk from before the last restore, which had the higher history, and another with
  none. The old disk won the election. The intact node raised the signing alarm, and lost its records at its next start.
- **Cause.** An empty node outvotes nothing. The old disk started Raft because the intact node's chain had its last own block, which
  makes only its graph safe.
- **Fix.** Beside an empty node, a node does not start Raft while the third has a lower history with data that its own log would
  replace. It asks the operator to empty the old disk, after which all three continue.
- **Test.** sequencer `TestDiskFromBeforeARestoreWinsNoElectionWithAnEmptyNode`.
- **Failed attempts.** Rejected on paper: letting a confirmed node outvote the other alone, which would keep the service. A machine
  that was cut off during a restore is confirmed too, and would then continue the discarded chain with the empty node.
- **Cost.** All three wait for the operator in that case, as in the joint restart of [461](461-empty-node-beside-old-disk.md).
  `old_and_empty_disks_stop_running_node.py` in `testdata/known-issues` is expected to fail. They also wait in a restore from marked disks of two
  different histories beside an empty third, which the guide does not describe.
- **Closed** by the [cluster ID](../cluster-id.md), which replaced the rules above.
