# 515: `lace check` read a directory behind a symbolic link from the page cache

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With `own/` as a link, it passed a record that was zeroed on the device.
- **Cause.** The eviction of 471 followed only a link at the root of the data directory.
- **Fix.** It follows every link, and visits each directory once.
- **Test.** pagecache `TestEvictFilesFollowsSymbolicLinks`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
