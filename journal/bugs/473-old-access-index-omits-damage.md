# 473: an index of an earlier release hid damaged lines of the access log

- **Found by** the models that develop the project, by reading, and then in a test.
- **How it showed.** A search by ID showed neither the read nor `damaged` if the segment had been damaged before an earlier
  release indexed it.
- **Cause.** The fix of 295 added postings for damaged lines, and kept the existing index files.
- **Fix.** The index's checksums cover a version. A start verifies one bucket of each file and rebuilds outdated ones in the
  background, and a search does so for those that it reaches first.
- **Test.** accesslog `TestIndexOfAnEarlierVersionIsRebuilt`.
- **Failed attempts.** None.
- **Cost.** The first start after the upgrade reads the whole access log once. Searches are slow until then.
