# 230: a disk from before a restore stops a sibling whose clock went back (open)

- **Found by** a model that ran the simulator. No real process has shown it.
- **How it showed.** The sibling raised the alarm `another process has started`, and signed nothing until its restart. No record
  was at risk.
- **Cause.** The restore forgets the earlier processes. The old disk names one whose clock was ahead, which therefore counts as
  the later one.
- **Fix.** None found that keeps a real second process fenced.
- **Test.** `testdata/known-issues/simulator_seeds_fail.py`, expected to fail. With clock offsets and after an old disk, the
  simulator's operator normally restarts such a node (`isFencedByOldDisk`), which is wider than the bug. Seeds 840206, 841669, 842474
  and 845870 raise the same alarm and still fail; whether they have the same cause is not established.
- **Failed attempts.** None.
- **Cost.** None.
