# 13 and 14: the 10 s are missed on one core, and were missed on 900 machines (open, capacity)

- **Found by** the models that develop the project, in benchmarks.
- **How it showed.** One-core machines under the full load took 25 to 28 s for 13 million blocks (13). On 900 machines, the second
  release took 28 s for the catch-up of `uneven-300.json` (14).
- **Cause.** The receiver's CPU time, for 13. The cause of 14 was not measured separately.
- **Fix.** None: it takes less work per block, or more cores. With four cores per node the backlog takes under 7 s.
- **Test.** `backlog_exceeds_one_core.py` in `testdata/known-issues`, expected to fail. It is the simulator's model of that CPU time, at
  a smaller scale. 14 needs 900 machines: its test is `workloads/uneven-300.json`, which was not run on this code.
- **Failed attempts.** None.
- **Cost.** None.
