# 203: a restore dropped the last blocks of a member that was barred after the backup

**Found by** a model acting as tester, against the fix of [170](170-backup-of-discarded-history.md).

**How it showed.** After the restore and its override, `GetBlock` denied an own block that the backup held. With configured peers,
`lace override peers` also had no effect, although the status named it.

**Cause.** The removed blocks return from peers or from the log, and a barred member neither links nor signs. The backup predates the
bar, so `lace restore` cannot know of it.

**First fix.** `lace restore --barred` keeps the whole graph. The plain override ends a barred member's wait, whatever its peers.
Without the flag, the blocks were still missing.

**Fix.** `lace restore` keeps the removed ranges in the file `unwitnessed` until the chain is confirmed. A node that learns that its
member is barred verifies and stores them. It has no mesh link to another member then, so they cannot convict.

**Tests.** endtoend `TestRestoreKeepsTheBlocksOfAMemberThatWasRevokedAfterItsBackup` and `TestFilesOfEveryReleaseOpen`; sequencer
`TestRestoredBarredMemberNamesItsWaitAndNeedsOneOverride`.

**Cost.** The restore and that node hold the ranges in memory, about 35 bytes a block.
