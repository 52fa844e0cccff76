# 426: a full node stays closed beside an archive from before a wipe (open)

- **Found by** a model that acted as a tester, on real processes. The fix of 390 has caused it.
- **How it showed.** A node started without a free byte, with segments that were due, and an archive that still had its
  predecessor's. It kept failing with `no space left on device`.
- **Cause.** No sibling counts a process that cannot write its record, and an uncounted process replaces no archived file. It
  cannot tell its predecessor's files from a successor's.
- **Fix.** None. Freeing a few bytes, or deleting the stale files, ends it. The fix of 390 stays: this stop loses nothing and
  names its cause, while that bug damaged another node's files.
- **Test.** `full_start_beside_stale_archive.py` in `testdata/known-issues`, expected to fail.
- **Failed attempts.** On paper: replacing the file once no byte is free brings back 390 for a full old machine.
- **Cost.** None.
