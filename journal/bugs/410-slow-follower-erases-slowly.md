# 410: a slow follower erased only 512 records per fsync

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With fsyncs of 500 ms, a ready follower still held 29,840 of 80,000 small payloads 60 s after their erasure.
- **Cause.** A write took at most 512 overwrites, whatever the backlog, and only the node that takes the call refuses erasures for
  its own backlog.
- **Fix.** That bound leaves a backlog of at most 4,096. Beyond it the writes keep doubling, up to 8 MiB of touched blocks.
- **Test.** raftlog `TestBacklogOfSmallErasuresTakesFewSyncs`; the tester's script.
- **Failed attempts.** None.
- **Cost.** While over 4,096 erasures are pending, an append can share its fsync with 8 MiB of them, where it was 512 records.
- **What remains.** The tester's script passes only narrowly, as after 53 s. In three later runs the follower still held 14,480 payloads after
  60 s, and 41,733 in one on a busy machine. The cause is not established. `slow_follower_keeps_erased_backlog.py` in
  `testdata/known-issues` is expected to fail.
