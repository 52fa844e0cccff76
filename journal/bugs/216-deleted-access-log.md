# 216: entries went to a deleted access log

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After the last file of `api/access` was deleted or moved at a running node, reads and erasures were served,
  and their entries existed nowhere.
- **Cause.** The log never compared its open file with the path.
- **Fix.** Each fsync does. If the file is gone, the node logs an error, and writes the lines since the previous fsync to a new
  segment.
- **Test.** `TestEntriesAfterTheDeletionOfTheLastSegmentAreKept`.
- **Failed attempts.** None.
- **Cost.** Two `stat` calls per fsync. A file that was moved can share its last second of entries with the new one.
