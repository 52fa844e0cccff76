# 238: `lace import` dropped a different record whose key was erased

- **Found by** a model that acted as a tester, on real processes. The fix of bug 144 had caused it.
- **How it showed.** A corrected record under an erased record's key, or a new file under a reused `--name`, was counted as
  `erased`. The command exited with 0 and stored nothing.
- **Cause.** The importer took every error with `erased_id` for a repeated line, and `already_exists` had gained that field.
- **Fix.** Only `failed_precondition` counts as a repetition.
- **Test.** importer `TestImportRefusesALineThatDiffersFromTheErasedRecordOfItsKey`. Its fake chain now answers with the node's
  codes.
- **Failed attempts.** None.
- **Cost.** None.
