# 1122: a restored block points to a block that only the lost graph held

**Open.** The test fails in the same way at e5fe6420 and 1df5a969. The continuous backup makes it likelier, since it has no graph and follows the log closely.

- **Found by** seed 9621736 of `TestSeedsWithContinuousBackup`, at commit 87786bd3.
- **How it showed.** After a restore all three nodes waited for "the publication of the own blocks up to sequence 21", for good. They were not ready, but
  acknowledged further appends, which no peer could store.
- **Cause.** Own block 10 pointed to a fork's branch that only this organization held. A partition kept the block from the peer, which would have fetched the
  branch with it, but not from the backup. Then all three disks were lost. [Two holders](../second-holder.md) protect a target against the loss of one disk only.
  It takes a target that no reachable member supplies, so a dishonest, barred or absent creator, and a backup with a block that no peer has stored.
- **What works.** The chain continues once a peer gets the target; a variant of the test that adds it to a peer's store 20 s later passes.
  An earlier backup is no way out by then: the nodes have signed the block and sent it, so another one at its sequence can convict the member.
- **Test.** Simulator `TestRestoredChainIsPublishedAlthoughOnlyTheLostGraphHeldItsTarget`, expected to fail. The seeds still draw this fault, and fail if they do.

| Possible fix, none of them built | Cost |
|---|---|
| The backup includes the targets of the blocks that no peer has stored, with as much of their past as the peers lack | A second kind of object, and an import into the restored graph. Loses nothing, so it is the best |
| A restore signs nothing until it holds those targets, and `lace recover` can drop the log from the first such block | The first append waits for the graph, and the dropped records were in the backup |
| The backup ends before the first pointer that no peer has confirmed | A partition stops the backup |
