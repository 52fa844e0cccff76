# 257: one slow write doubled all later ones

- **Found by** a model that acted as a tester, on real processes. The fix of bug 223 had caused it.
- **How it showed.** With fsyncs of 1.6 s on all three nodes, one erasure made most later appends time out, for as long as the
  load lasted.
- **Cause.** After a write of 3 s, the node added its state to every write, to learn when the disk is fast again. The state has
  its own fsync, so each write again took over 3 s.
- **Fix.** The state is rewritten only when there is nothing else to write.
- **Test.** sequencer `TestSlowWriteAddsNoFsyncToLaterOnes`.
- **Failed attempts.** None.
- **Cost.** None.
