# 36: an organization on a line of 4 Mbit/s lags (capacity)

- **Found by** the models that develop the project, in benchmarks.
- **How it showed.** At 5,000 blocks/s it was 6 to 12 s behind. Bug 13 is the same limit for a core and 13 million blocks.
- **Cause.** The line is nearly full. At about 71 bytes per block, the blocks alone take 2.8 Mbit/s.
- **Fix.** None, since the cost follows what is missing. In one run of `workloads/slow-member.json` on a busy machine, no
  organization received more than 78 bytes per block (median 71), and no node more than 1.07 copies. The slow organization was at
  most 4.9 s behind, and its last node 8.3 s. Bug 125 has the bytes of a catch-up.
- **Test.** That workload, and `burst_exceeds_slow_line.py` in `testdata/known-issues`, which is expected to fail in simulated time.
- **Failed attempts.** None.
- **Cost.** None.
