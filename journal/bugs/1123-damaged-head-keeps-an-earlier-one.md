# 1123: a damaged head stopped the backup, and an earlier head kept an erased record

- **Found by** seed 9700296 of `TestSeedsWithContinuousBackup`, at commit b5a003e9. The logic is that of 1df5a969; e5fe6420 has no continuous backup.
- **How it showed.** The store corrupted a head as it was written, and the leader lost its disk before it had deleted the previous one. Each later leader reported
  "damaged, or written with another archive.key_file", and wrote nothing. The previous head thus opened a record for over 60 s after its erasure.
- **Cause.** A leader must not replace a backup because its own key is wrong, and one head cannot tell that from damage.
- **Fix.** If another head opens, the key is right. If the damaged one is also from an earlier term of the same cluster, the log has all of its entries, and
  the leader writes the backup again, which deletes both heads.
- **Rejected.** Continuing the earlier head: it can be that of a late request, whose objects are deleted.
- **Left.** A damaged head that is the only one, or is from another cluster, waits for the operator, with that error and `LaceBackupIsOld`.
- **Test.** logbackup `TestDamagedHeadIsReplacedIfAnEarlierOneProvesTheKey`.
