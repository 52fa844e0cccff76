# 516: `lace check` failed beside an archive that no start had used yet

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After the restore of a backup without the graph, it said that the mounted, empty archive was unavailable. The node
  started.
- **Cause.** The check opens the store as a start does, but keeps changes in memory, and there it forgot the subdirectory that a start
  creates.
- **Fix.** The overlay remembers such a directory, and lists it as empty.
- **Test.** blockstore `TestCheckAcceptsAnArchiveDirectoryThatAStartWouldCreate`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
