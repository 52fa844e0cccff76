# 410: a slow follower erased only 512 records per fsync

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With fsyncs of 500 ms, a ready follower still held 29,840 of 80,000 small payloads 60 s after their erasure.
- **Cause.** A write took at most 512 overwrites, whatever the backlog, and only the node that takes the call refuses erasures for
  its own backlog.
- **Fix.** That bound leaves a backlog of at most 4,096. Beyond it the writes keep doubling, up to 8 MiB of touched blocks.
- **Test.** raftlog `TestBacklogOfSmallErasuresTakesFewSyncs`; the tester's script.
- **Failed attempts.** None.
- **Cost.** While over 4,096 erasures are pending, an append can share its fsync with 8 MiB of them, where it was 512 records.

## The rest: four system calls per record

- **How it showed.** The tester's script then passed only narrowly. In four runs the follower still held 14,480 payloads after 60 s.
- **Cause.** Each erased record took a write, two reads and a `fallocate`, which freed the same block about 40 times. The script
  delays the fsync with `strace -p`, which also stops the node at every other system call, for about 0.2 ms. So the twelfth write,
  which ends at 65,520 records, took so long that the node reported a hanging disk. With `--seccomp-bpf`, which stops only the fsync,
  the erasure takes 3 s, before this fix and after it.
- **Fix.** A write merges adjacent erasures, and then reads and frees each run of touched blocks once. It frees only blocks that
  it has read as zeros.
- **Test.** raftlog `TestBacklogOfSmallErasuresTakesFewSystemCalls` and `TestOverlappingErasuresAndRepairsTakeEffectInOrder`. The
  unchanged script passes after about 30 s, most of which the traced node spends on one index read per record.
- **Cost.** The erased bytes are read back from the page cache once.
