# 384: a watch did not report the record of an import after a restore

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A committed decision was lost in a restore and imported again. The watch sent nothing, so its reader erased
  the lost record. That succeeded, and the terms stayed readable in the import's record.
- **Cause.** A decision that continues after an import had no change unless a verdict was new.
- **Fix.** It then has one `CHANGE_KIND_REEVALUATED` with the same state and the new `record_id`.
- **Test.** decisions `TestImportAfterARestoreContinuesTheDecisionsChanges`, which expected no such change before, and the
  tester's script.
- **Failed attempts.** None.
- **Cost.** A closed decision can have a further change. Readers that act only when the state differs ignore it.
