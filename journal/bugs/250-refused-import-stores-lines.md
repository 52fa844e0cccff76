# 250: a refused import had stored lines, and its hint stored them again

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The first line without a key in the second day's file had a key on the first day. The import stored it and
  later lines, was then refused, and a new `--name` left 20 records for 12 lines.
- **Cause.** An import was known only by the block of its first default key, which depends on the position.
- **Fix.** A marker also gives the name to the file that stores that block, or to `--name`. Another file is refused before it appends a record
  without a key.
- **Test.** cli `TestFileWithAUsedNameStoresNoRecordAtAnyPosition`.
- **Failed attempts.** A fixed key for the first such record would work across machines, but a resumed import of an earlier
  release would store that line twice.
- **Cost.** None. The marker was local, and the fix of bug 137 has since replaced it with that fixed key and a lookup of the earlier one.
