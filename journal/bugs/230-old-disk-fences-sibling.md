# 230: a disk from before a restore stops a sibling whose clock went back (open)

- **Found by** a model that ran the simulator. No real process has shown it.
- **How it showed.** The sibling raised the alarm `another process has started`, and signed nothing until its restart. No record
  was at risk.
- **Cause.** The restore forgets the earlier processes. The old disk names one whose clock was ahead, which therefore counts as
  the later one.
- **Fix.** None found that keeps a real second process fenced.
- **Test.** None fails: with clock offsets and after an old disk, the simulator's operator restarts such a node
  (`isFencedByOldDisk`). That exemption is wider than the bug.
- **Failed attempts.** None.
- **Cost.** None.
