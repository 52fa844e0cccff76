# 332: a full follower that was cut off from the other stored records without bound

- **Found by** a model that acted as a tester, as a lead. It was reproduced in the simulator.
- **How it showed.** The link between the two followers was cut, and one had a full disk. It stored every new record, beyond its
  reserve.
- **Cause.** It counted only the nodes that it reached, so it believed that appends had stopped and that each uncommitted entry
  was one of the last few in flight. The leader counted two nodes with space, and continued.
- **Fix.** Each report of space also says whether its sender reaches a third node with space. A follower takes the leader's word
  for a node that it does not reach.
- **Test.** simulator `TestFullFollowerThatIsCutOffFromTheOtherStoresNoRecords`.
- **Failed attempts.** None.
- **Cost.** A report to each sibling when a link opens or closes.
