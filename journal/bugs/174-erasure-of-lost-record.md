# 174: the erasure of a lost record succeeded and recorded nothing

**Found by** a model acting as tester.

**How it showed.** After a restore from an older backup, `lace erase` succeeded for a `lost` record. A later restore of the newer backup served its content.

**Cause.** An erasure's tag derives from the record's metadata salt, which is lost with the record. The erasure skipped it silently.

**First fix.** The response listed such records in `lost_ids`, and `lace erase` failed with them. The answer was truthful, but the
erasure was still undone.

**Fix.** The erasure of a lost record publishes a tag that derives from the metadata salt of the chain's first record, which every
backup has. The scan after a restore tries that tag too. A bundle lists such an erasure as unproved.

The search for that record first stopped at block 4,096, which a member that only witnesses reaches in hours. It now continues across steps.

**Rejected.** A tag from the block's hash would also survive a bootstrap, but would tell every member which record was erased. A
signing key as the secret does not outlive a rotation.

**Tests.** sequencer `TestErasureOfALostRecordSurvivesTheRestoreOfANewerBackup`; endtoend `TestErasureNamesTheRecordsThatARestoreHasLost`.

**Cost.** Each erasure of a lost record appends a block, also when it is repeated. Whoever was shown the first record's metadata can
recognize these erasures.

**What remains.** After a bootstrap the organization has no secret in common with its earlier backups, so `lost_ids` still names
those records. So it does for a barred member, which signs nothing.
`testdata/known-issues/erasure_after_bootstrap_is_undone.py` shows the first case.
