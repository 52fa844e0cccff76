# 418: a search of the access log omitted a torn line

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 295.
- **How it showed.** The log's end was zeroed from inside an ID. `lace access-log --id` showed neither that read nor `damaged`.
- **Cause.** A search reported only lines that fail their checksum.
- **Fix.** It reports every line that a listing shows as `damaged`. `--from-file` prints each once.
- **Test.** accesslog `TestTornLineIsReportedAndLaterEntriesSurvive`; the tester's script.
- **Failed attempts.** None.
- **Cost.** Each search shows the torn lines of all crashes, until their files are moved away.
