# 291: a restore failed beside its own archive if that was over half full

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With the archive 80% full, `lace restore` failed with `no space left on device`, although the archive held
  each segment already.
- **Cause.** The restore staged a copy of every segment there, also of an equal one.
- **Fix.** It stages a hard link to an equal file.
- **Test.** backup `TestRestoreCopiesNoSegmentThatTheSecondDirectoryHas`.
- **Failed attempts.** None.
- **Cost.** A file system without hard links still needs the space, and the error then says so.
