# 234: the repair of many segments misses the simulator's 10 s (open)

- **Found by** a model that ran the simulator's seeds 840000 to 849999. A real node repaired 6 lost segments of 32 MiB in
  5.9 s, 0.65 to 0.9 s each and without a pause between them (one run, on a busy machine). So about 13 would take the 10 s.
- **How it showed.** In seed 847179 a node still waited for the repair of 7 damaged segments, 10 s after the faults had ended. Its
  siblings served throughout.
- **Cause.** Nothing stalls. The seed has segments of 2 KiB, damages 32 of them, and gives each disk job 100 ms on average.
  Segments are repaired one at a time, each in four jobs (read, the neighbor's read, fill, rewrite), so 25 took the 10 s.
- **Fix.** None. The time is proportional to the damage, and readiness has to wait for it, since it is the signal that the next
  disk may fail.
- **Test.** simulator `TestManyDamagedSegmentsAreRepairedInTimeOnASlowDisk`, which
  `testdata/known-issues/many_damaged_segments_repair_slowly.py` runs and expects to fail.
  The seed itself now draws other faults, and passes for that reason only.
- **Failed attempts.** Rejected on paper: joining three of the jobs would halve the simulated time, but saves a real disk no
  fsync. Concurrent repairs take about 170 MiB each with real segments, against a limit of 448 MiB.
- **Cost.** None.
