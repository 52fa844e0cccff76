# 373: `lace erase` reported only 0 records after its own retry

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The first attempt erased the records and lost its response. The command printed `records erased: 0`, as if
  the IDs were wrong.
- **Cause.** A node counts what one request destroys, and a retry finds nothing left.
- **Fix.** The command accounts for every ID: it counts the others as `without_content`, and says that its own attempt may have
  erased them. An ID that is given in two spellings counts once.
- **Test.** endtoend `TestCheckWritesNothingAndReportsAZeroedLog`.
- **Failed attempts.** Not built: counting the erasures above the chain's head at the command's start. It needs a new call for
  tokens that may only erase, and a barred member's erasures have no block.
- **Later.** The count was still wrong. The command now calls `CountErasable` first, and reports the larger count (cli
  `TestErasureCountsTheRecordsOfALostResponse`). A `dry_run` field of `Erase` was rejected: an earlier release would ignore it, and erase.
