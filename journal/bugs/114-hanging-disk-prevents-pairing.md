# 114: beside a hanging disk, one restart stopped all appends

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A follower's fsync hung. Any later restart of a healthy node then waited for `an answer from node N` for
  good.
- **Cause.** The hung node counted as present because its link was open, so the other two did not pair. It could not answer a
  recovery, which needs an fsync.
- **Fix.** A node whose write has hung for 15 s announces that it takes no part, until the write returns. The others pair as beside
  a dead node. A node pairs only with a sibling that is present, and only while its own disk works, so two hanging disks bind
  nobody.
- **Test.** sequencer `TestNodeRestartsBesideASiblingWhoseDiskHangs`.
- **Failed attempts.** None.
- **Cost.** None. A disk that hangs while nothing is written to it is noticed only at the next write.
