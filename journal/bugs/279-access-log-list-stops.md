# 279: `access-log --from-file` stopped at the first ID while a node was down

- **Found by** a model that acted as a tester, on real processes. The fix of bug 249 had caused it.
- **How it showed.** The report lacked the other nodes' entries for all later IDs, and the error named only the missing node.
- **Cause.** The loop returned at its first error.
- **Fix.** It goes on without that node.
- **Test.** endtoend `TestCommandsForAllNodesFailIfTheProfileMissesOne`.
- **Failed attempts.** None.
- **Cost.** None.
