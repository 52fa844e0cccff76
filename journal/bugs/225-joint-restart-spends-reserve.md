# A joint restart let old entries spend a lagging node's reserve

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 124.
- **How it showed.** With two full disks, the node that had stopped storing the log took 4 MiB of it after a restart of all three,
  down to no free byte.
- **Cause.** Once appends have stopped, a follower takes every uncommitted entry. A restarted leader's commit index starts at its
  applied index, so old entries passed as uncommitted.
- **Fix.** That exemption covers only entries of the leader's term, and earlier ones if the rest of its log is at most 256 KiB or
  fits above a quarter of the reserve.
- **Test.** `TestJointRestartGivesALaggingFullNodeNoBacklog`.
- **Failed attempts.** None.
- **Cost.** If a larger uncommitted record of an earlier term is at the leader alone, and both followers are below that level,
  erasures wait for space.
