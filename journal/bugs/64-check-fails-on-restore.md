# 64: `lace check` failed on an intact restore

**Found by** a model acting as tester.

**How it showed.** It reported `membership is missing` in a network without amendments, and likewise `graph` after `--without-graph`.

**Cause.** An archive has no entry for an empty directory.

**Fix.** `lace restore` creates both directories, so a missing one still means damage.

**Test.** endtoend `TestRestoredDirectoryPassesTheCheck`.

**Cost.** None.
