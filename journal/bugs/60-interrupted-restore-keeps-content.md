# 60: an interrupted restore left content that no erasure reached

**Found by** two models acting as testers.

**How it showed.** `lace restore` got SIGHUP on one node, which then started and copied its siblings' log. An erased payload
stayed in `restoring/own/log`, and `lace check` passed.

**Cause.** Only another `lace restore` removed the staging directory, and that command refuses a directory with data.

**Fix.** Every process that locks the data directory removes it durably. `lace check`, which writes nothing, reports it.

**Test.** endtoend `TestContentOfAnInterruptedRestoreIsReportedAndRemoved`.

**Cost.** None.
