# 237: a machine that was suspended during a restore convicted the member

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member that was cut off appended, and lost its nodes, one of which was only suspended. It resumed after the
  restore, linked to the peers, and sent them the lost blocks.
- **Cause.** The fix of [187](187-old-disk-publishes-discarded-blocks.md) held the graph's links only at the start of a process.
- **Fix.** While no peer is known to hold its last own block, a node holds each new mesh link until a sibling that admits its
  process has answered a query from after that link, with a log in the same history.
- **Test.** simulator `TestProcessFromBeforeARestoreShowsNoDiscardedBlock`.
- **Failed attempts.** Holding the links only while no sibling is linked was rejected unbuilt: after a suspension, dead links look
  open for longer than a dial takes.
- **Cost.** Under load, a new link waits for one round trip to a sibling. A node without siblings relays nothing on new links
  until a peer has its last own block, or `lace override siblings`. Two surviving machines confirm each other, so only new mesh
  certificates keep those out. See also [303](303-old-node-displaces-peer-links.md).
- **Gaps in the fix.** See [275](275-lagging-suspended-node-shows-old-graph.md) and [299](299-old-site-convicts-despite-new-certificates.md).
- **What remains.** Two old machines or disks without a current node are a quorum, and see what two survivors of a crash see. If they
  waited for the third node, an organization would not survive the loss of one. Their peers could refuse them, which new mesh
  certificates achieve. `testdata/known-issues/two_old_disks_convict_after_restore.py` shows it.
