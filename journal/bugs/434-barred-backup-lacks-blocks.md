# 434: a barred member's backup lacked blocks that its node had yet to store

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `lace backup` at a revoked member succeeded while the node copied the graph or had a full disk, and replaced
  the previous backup. After a restore, the own blocks from before the revocation were gone for good.
- **Cause.** A backup waited only for the own chain's barrier, and copied whatever the block store had.
- **Fix.** Where no peer returns the graph, the backup first passes the barrier of negative answers: the node holds what a sibling
  held after the request. Otherwise it fails after 3 s, before it has sent a byte.
- **Test.** node `TestNodeThatLacksBlocksRefusesABackupThatNoPeerCouldComplete`, and both variants of the tester's script.
- **Failed attempts.** None.
- **Cost.** Such a member's full node gives no backup once it lacks a block. With three full disks that can hold for all three,
  until one has space.
