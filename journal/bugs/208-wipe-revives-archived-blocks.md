# A wipe after a restore revived discarded own blocks from the archive

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An organization was cut off, appended, was restored and appended again. When one node's disk was replaced
  later, it served the discarded blocks from its archive, and the member was convicted.
- **Cause.** A node with an empty `graph/` took every archived segment, although only the local files tell which of them belong to
  the current history.
- **Fix.** The local files end the log also if there are none. Removing the stale segments at the restore would miss a node that
  was down then, and an archive that was not mounted.
- **Test.** `TestStoreWipedBesideItsArchiveTakesNoBlockFromIt`.
- **Failed attempts.** None.
- **Cost.** A node with a new disk fetches the whole history from its neighbors, and writes its archive again. With a log of
  100 MB, of which 67 MB were archived, it received 135 MB, 111 MB of them from other organizations. The third release received 47
  and 34 MB. That is one run each.
