# 340: one node's hanging read hung calls beside two ready nodes

- **Found by** the models that develop the project, by reading the fix of bug 135, and then shown on real processes.
- **How it showed.** While reads of one node's graph log hung, its `GetBlock` and `ListBlocks` never answered, and it stayed
  ready. So `lace export` and `lace cancel` stayed there, and printed nothing for 30 s.
- **Cause.** Only the access log and the own chain's loop had timeouts. A handler read blocks, indexes and decision states on the
  call's own goroutine, and nothing interrupts such a read.
- **Fix.** A handler that can read a file runs on another goroutine, and its call ends without it at the deadline. It keeps its
  slot and memory until it returns, cannot use the connection any more, and the store closes only after it. For calls without a
  deadline, the node's file system counts the running reads. One that lasts 5 s makes the node unready, ends those calls and
  refuses new ones.
- **Test.** node `TestCallsEndWhileAReadHangsAndResumeAfterwards`, `TestOnlyAReadThatHangsIsAStall`; admission
  `TestDetachedHandlerKeepsItsSlotAndLosesTheConnection`.
- **Failed attempts.** Not built: a timeout on each read, as in the archive. It would copy every buffer, miss a handler that waits
  for another's lock, and give errors to code that takes them for corruption.
- **Cost.** One goroutine per call, except for plain appends, and two atomic operations per read. A hanging read of the scrub,
  too, ends the node's watches, which resume at a sibling. A node cannot stop while a read hangs.
