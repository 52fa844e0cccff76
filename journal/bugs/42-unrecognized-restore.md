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

**Considered again, and not built.** Inode numbers and birth times would reveal copied files, but a volume snapshot keeps both. A long
downtime suggests a snapshot, but takes the clock for evidence, misses a fresh snapshot, and lets one dead peer block every long outage.
A bounded wait for all peers fails in the same way, only later. `lace mark-restored` could leave out the
own blocks that no member points to, as `lace restore` does, so that snapshots from before an earlier restore would raise the alarm and
not convict. But snapshots of three moments can have a block in one graph and not in the two logs that win the election. It is adopted now,
and would then be signed again, which takes one restore where the other case takes two.

**Expected failure.** `volume_snapshot_restore_forks_chain.py` in `testdata/known-issues`.

## A peer that was admitted after the backup

**How it showed.** Only a member admitted after the backup held the last blocks, and it was running. The restored nodes refused it as
unknown, heard from the founders, and forked.

**Cause.** The nodes waited for the peers of their restored roster. Nothing let an unknown member deliver its admission, and a peer's
report counted before that peer's amendments had arrived.

**Fix.**

- A peer's report counts once the documents that it offered are in effect. An empty offer ends the answer to each request, since a
  replaced document is never sent.
- An unconfirmed restored node accepts document links from unknown members, and takes only signed roster updates on them.
- A peer without a mesh link dials for documents every 3 to 4.5 s, in place of up to 90 s. The chain stays unconfirmed for 6 s after
  every known peer has reported.
- The leader also waits for the peers that only a sibling's roster has so far.

**Tests.** endtoend `TestRestoredNodesWaitForAPeerAdmittedAfterTheBackup`; replica `TestPeerReportCountsOnlyAfterItsAmendments`;
sequencer `TestRestoreWaitsForAPeerThatOnlyAFollowerKnows`.

**Cost.** A restore takes 6 s longer.

**What remains.** If every member that knows the admission is down, the restored nodes see exactly what they would see without that
admission. The operator must then supply the amendment.
