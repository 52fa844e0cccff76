# 210: an unreadable sector of the access log stopped a node

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With `EIO` in the log's last sector the node never opened again. In any other, its backups and
  `ListAccessLog` failed.
- **Cause.** The access log did not use the file system that the fix of bug 126 gives the API.
- **Fix.** It does now, and so does the backup, which the first version of the fix had missed.
- **Test.** node `TestNodeOpensAndServesDespiteUnreadableSectors`.
- **Failed attempts.** None.
- **Cost.** The entries of that page are lost, as with zeroed bytes.
