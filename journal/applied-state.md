# Comparing applied state before signing

**Problem.** Raft makes the entries equal, but each node derives the blocks itself. A node with a wrong state signed a
fork, which convicts its organization. The test builds one from a log with equal terms and another record.

**Chosen.** A node signs a block only once a sibling has reported the same hash for it or a later block. The leader
announces each fsync, so a follower commits by itself and can report with its acknowledgement.

**Rejected without building.** A head hash in each entry costs no packet, but misses a difference in the last entry,
which is the one being signed.

**Cost.** 100 appends at a follower take 898 frames in simulation; the test's bound rose from 750 to 900. A version that
sent more commit messages took 760, but the other follower then synced 41 times against 82, so the runs do not compare.
Latency and CPU time were not measured.

**Failure on the way.** Progress deferred for a sibling without a link made the flush panic (simulator seed 11).
