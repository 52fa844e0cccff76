# 206: a restore hid a decision that was answered after an erased import

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Import, backup, erase the import, approve, restore: the import was refused for good, and the commit reached
  no list or watch.
- **Cause.** The restore repeated the erasure and lost the approval's record, which had kept the terms again. The import's key
  stayed used.
- **Fix.** If the graph has an own answer whose record a restore has lost, the import takes that record's key. No verdict can need
  it again.
- **Test.** `TestImportReplacesALostVerdictThatFollowedAnErasedImport`.
- **Failed attempts.** None.
- **Cost.** None.
