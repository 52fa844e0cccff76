# 1132: an override at a member whose key had signed elsewhere made a node discard its data (open)

- **Found by** seed 9820539 of `TestSeedsOfMixedVersions` at dcd34a7d: "node 3/0 discards an intact disk".
- **Cause**, from the log and the code. The organization was dishonest, so its graph held own blocks that its log lacked. When two nodes restarted together for
  their upgrade, that looked like an unmarked restore. The operator had just overridden the wait for a sibling, so two nodes drew a cluster ID without the third.
  That one then moved its data to `discarded/`, as a disk from before a restore does.
- **Effect.** The two others had intact disks, so every acknowledged record is on one of them. The third has to recover as an empty node. A leaked key could bring an honest member there.
- **Fix.** None. The check is unchanged, so such a seed still fails. It has no test besides that seed.
