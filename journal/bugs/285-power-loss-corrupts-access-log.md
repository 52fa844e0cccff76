# 285: one power loss made `lace check` fail for good

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** On ext4 the access log ended in zeros: its size was committed, but not its last bytes. The check reported a
  corrupt line that nothing repaired.
- **Cause.** Only the start of a line counted as torn.
- **Fix.** Up to 4,096 zeros at a file's end count as unwritten. The start turns them into spaces, and a listing shows a `damaged`
  entry there.
- **Test.** accesslog `TestCheckPassesOnlyTheZerosThatAPowerLossLeaves`.
- **Failed attempts.** None.
- **Cost.** Like a truncation, a zeroed last sector of a file is not reported by the check.
