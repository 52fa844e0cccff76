# 203: a restore dropped the last blocks of a member that was barred after the backup

**Found by** a model acting as tester, against the fix of [170](170-backup-of-discarded-history.md).

**How it showed.** After the restore and its override, `GetBlock` denied an own block that the backup held. With configured peers,
`lace override peers` also had no effect, although the status named it.

**Cause.** The removed blocks return from peers or from the log, and a barred member neither links nor signs. The backup predates the
bar, so `lace restore` cannot know of it.

**Fix.** `lace restore --barred` keeps the whole graph. The plain override ends a barred member's wait, whatever its peers.

**Tests.** endtoend `TestFilesOfEveryReleaseOpen`; sequencer `TestRestoredBarredMemberNamesItsWaitAndNeedsOneOverride`.

**What remains.** Without the flag, or the revocation among the configured amendments, those blocks are missing until the restore is repeated.
