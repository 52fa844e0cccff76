# 109: the leader sent erased content to a replaced node

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A record was erased, and 65 s later a follower was replaced. Its new `own/log` held the payload until it
  applied the erasure.
- **Cause.** The log's cache of the last MiB kept the entry. A flag hid it from content reads, but not from replication.
- **Fix.** An overwrite evicts its entry, and all earlier ones, from the cache. The flag is gone. The other holders of a payload
  or a salt in `own/`: the log file (overwritten, read back and scrubbed, bugs 7 and 108); a repair's answer (dropped once the
  record is erased, and ordered before a later erasure); a backup (filtered by the slots); a proposal (freed when its request
  ends, within 5 s); and the reused write and link buffers, which are never read again. Freed memory is not cleared, so the
  manual's advice on swap and core dumps stands. The decision states have their own eraser.
- **Test.** sequencer `TestReplacedNodeReceivesNoErasedContent`, which searches the disks after every event.
- **Failed attempts.** None.
- **Cost.** Reads of the entries before an erased one go to the page cache. Not measured.
