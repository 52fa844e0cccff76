# 34: loop steps of over a second (partly open)

- **Found by** the models that develop the project, in benchmarks.
- **How it showed.** The watchdog counted such steps in large runs, without a known cause.
- **Cause.** Not established. Every file operation that a loop makes in the simulator's short test suite was recorded with its
  stack. One unbounded wait was found by reading: a lookup in a segment that a merge was replacing waited for its 32 MiB and their
  fsyncs, and one in a corrupt index for the rebuild.
- **Fix.** Both are now late lookups (bug 33). These operations remain on the loops. The replica writes the log into the page
  cache and creates its next file, which the kernel can delay while the disk is behind. Both loops read single records and index
  pages. The sequencer checks its files' paths at each tick. A loop syncs only to set or clear the restore mark, and just before
  the node reopens.
- **Test.** `TestLoopDoesNotWaitForASegmentThatIsBeingRewritten`. `lace_long_steps_total` and the logged stack show any other.
  The known issue `slow_write_blocks_event_loop.py` shows the write.
- **Failed attempts.** None. The write was not moved off the loop: no block is exposed before its fsync, which the same disk
  delays.
- **Cost.** None.
