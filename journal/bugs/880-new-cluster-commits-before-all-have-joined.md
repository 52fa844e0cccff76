# 880: a restored cluster acknowledged records before its third node had joined

- **Found by** the [recovery model](../recovery-model.md), and then shown with the real code on simulated links. It was not tried on processes.
- **Symptom.** After a restore, node 1 answers both siblings, and is cut off before those two meet. They found the new cluster and append. If both of their
  disks are then lost, and one is replaced by its disk from before the restore, that disk and node 1 are two members of the old cluster. The empty node joins
  them, and the organization continues without its acknowledged records and without `lace recover`.
- **Cause.** A node kept the answers to its recovery when its cluster ID changed. So an answer from the old cluster stood for a member of the new one.
- **Fix.** A change of the ID discards them. `TestNewClusterAcknowledgesNothingBeforeAllThreeHaveJoined` fails without that.
