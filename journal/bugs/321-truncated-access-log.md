# 321: the access log was written on after its truncation

- **Found by** the models that develop the project, from the code.
- **How it showed.** After logrotate's `copytruncate` the file had zeros up to its old size. The next entry was unreadable, and
  `lace check` failed. After a wipe, an earlier cursor skipped entries.
- **Cause.** Lines are written at a remembered offset, and a cursor was only that offset.
- **Fix.** Before each write and after each fsync the node reads the last synced byte. If that is gone or zero, it starts a new
  file with the unsynced lines, and removes a file of zeros that a racing write has left. A cursor has a checksum of its file's
  contents (see bug 266).
- **Test.** `TestEntriesAfterATruncationAreKept`, `TestCursorSkipsNothingOfAReplacedLog`.
- **Failed attempts.** None.
- **Cost.** One cached read for each entry. The copy and the new file can share the entries of one second.
