# 174: the erasure of a lost record succeeded and recorded nothing

**Found by** a model acting as tester.

**How it showed.** After a restore from an older backup, `lace erase` succeeded for a `lost` record. A later restore of the newer backup served its content.

**Cause.** An erasure's tag derives from the record's metadata salt, which is lost with the record. The erasure skipped it silently.

**Fix.** The response lists such records in `lost_ids`, and `lace erase` fails with them after it has erased the others. The call itself
succeeds, since no node holds the content, and a refusal would keep an application from ever completing its batch.

**Not built.** A tag from another record's salt would make the erasure survive. But a bootstrap leaves no such record, whoever was shown
that salt could recognize these erasures, and bundles could not prove them.

**Test.** endtoend `TestErasureNamesTheRecordsThatARestoreHasLost`.

**Cost.** An erasure that skips a record makes one more read.

**What remains.** Such an erasure must be repeated after restoring a backup that holds the record.
