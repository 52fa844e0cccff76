# 256: a linked node with a slow disk never learned of an erasure

- **Found by** a model that acted as a tester, on real processes. The fix of bug 223 had caused it.
- **How it showed.** Each fsync of one follower took 3.5 s. A record that was erased 25 s later stayed on that disk for as long as
  it was slow.
- **Cause.** The siblings paired, and then sent it no entries.
- **Fix.** Since [229](229-slow-disk-stays-excluded.md), a slow disk begins no pairing. A pairing that has begun for another
  reason now also ends once the slow node is linked and reports its graph.
- **Test.** sequencer `TestErasureReachesALinkedNodeWhoseEveryWriteIsSlow`.
- **Failed attempts.** None.
- **Cost.** None.
