# 475: the reserve did not grow behind a symbolic link

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node whose `data_directory` was a symbolic link kept a reserve of 8 MiB, whatever its data.
- **Cause.** `filepath.Walk` does not follow a link at its root, so the data measured nothing.
- **Fix.** The walk follows that link, and so does the eviction before `lace check`.
- **Test.** datadir `TestReserveGrowsWithTheDataBehindASymbolicLink`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
