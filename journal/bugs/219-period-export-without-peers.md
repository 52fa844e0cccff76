# 219: a period could not be exported while no peer held its blocks

- **Found by** a model acting as tester, from the code.
- **Symptom.** The node's error recommended `allow_unreplicated`, but `lace export` refused that flag beside `--from`.
- **Cause.** `ExportAudit` had no parameter for it.
- **Fix.** `ExportAuditWithOptions` passes it to each interval, and the command accepts both flags.
- **Test.** `TestPeriodOfUnreplicatedBlocksIsExportedOnRequest`.
- **Failed attempts and cost.** None.
