# 1022 and 1023: four of 1,000 new seeds with mixed versions failed

## 1022: a restore at mixed versions kept the empty cluster ID

- **How it showed.** Seeds 9400352, 9400520 and 9400688. After a restore of all three nodes, one disk from before it returned. In two seeds that node raised the signing alarm. In
  9400520 it became the leader, by its higher term, and **both siblings** raised it. Their alarm said to wipe them, although the leader's disk was the wrong one.
- **Cause.** A leader waited for a founding only if some node had an offer. All three seeds restored empty disks, and a first start beside version 4 uses the offer up for the
  empty ID. Reading the code showed two more paths: the fourth release's `lace restore` and `lace mark-restored` leave no offer, and a real leader of that release waits for no founding.
  The simulator cannot show the last, since its version 4 runs today's code.
- **Fix.** A node that is restored under the empty ID offers itself. Once it knows that the whole organization is restored, it ends its sessions with siblings of version 4, whose leader
  needs all three, and names the node to upgrade. The restore of one disk beside running siblings is unaffected. The alarm now says how to tell which disk is the old one.
- **Rejected.** Finalizing the upgrade at the start of a restore is less code, but one restored disk would then lock its two running siblings out.
- **Tests.** Simulator `TestDiskFromBeforeARestoreAtMixedVersionsStopsNoSibling`, which returns wrong content states without the fix, and `TestRestoreWaitsUntilAllThreeNodesAreUpgraded` with the released program.
- **Left.** A restore that three nodes of the fourth release have completed has no ID. The changelog says to destroy the disks from before it.

## 1023: a first start at mixed versions stalled

- **How it showed.** Seed 9400988. Both siblings closed each link to one node as replaced, it raised no alarm, and all three waited for an answer.
- **Cause.** The wipe and the rollback were incidental: the node had restarted without its record, with an earlier clock. It learns from a sibling's hello which incarnation to exceed. But an
  empty node blanks that field on links of version 4, so that it is not admitted, and both siblings were empty.
- **Fix.** The field is blank only for the current process. Each link remembers the hello that it was sent, since that now depends on the receiver.
- **Test.** `TestFirstStartAtMixedVersionsEndsAfterARestartWithAnEarlierClock`, of whose eight seeds four fail without the fix.
