# 501: a refused file whose name is not UTF-8 broke `GetStatus`

- **Found by** a model that acted as a tester, on real processes. The fix of 445 had caused it.
- **How it showed.** After a reload had failed on a Latin-1 file name, every `GetStatus` of that node was `internal`.
- **Cause.** The error became a string of the response, which must be UTF-8.
- **Fix.** Each problem's invalid bytes are replaced.
- **Test.** node `TestFailedReloadIsReportedUntilOneSucceeds`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
