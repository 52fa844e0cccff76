# 1130: `lace check` deleted files, or crashed, beside a damaged floor file

- **Found by** `lacecheck --archive --one-core --seed 1106` at a745c116: "lace check changed the data directory". It had zeroed both halves of `graph/floor`.
- **Cause.** The check recovers the store as a start would, through a file system that keeps changes in memory. That one embedded the real file system, and the archive
  later made the recovery call methods that it did not override. With both halves damaged, `RemoveAll` deleted the real pinned heads, which a start deletes too.
  With one, the rewrite of the floor called `Write` on a nil file, and the command crashed. No release has a floor.
- **Fix.** The overlay embeds neither interface, so the compiler asks for each method.
- **Test.** blockstore `TestCheckReportsADamagedFloorFileAndChangesNothing`. Each of its cases fails without its half of the fix.
- **Left in the checker.** It takes any failure of `lace check` on a damaged directory for a report, so it would not have seen the crash.
- **Cost.** None.
