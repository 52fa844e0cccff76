# 174: the erasure of a lost record succeeded and recorded nothing

**Found by** a model acting as tester.

**How it showed.** After a restore from an older backup, `lace erase` succeeded for a `lost` record. A later restore of the newer backup served its content.

**Cause.** An erasure's tag derives from the record's metadata salt, which is lost with the record. The erasure skipped it silently.

**First fix.** The response listed such records in `lost_ids`, and `lace erase` failed with them. The answer was truthful, but the
erasure was still undone.

**Fix.** The erasure of a lost record publishes a tag that derives from the metadata salt of the chain's first record, which every
backup has. The scan after a restore tries that tag too. A bundle lists such an erasure as unproved.

The search for that record first stopped at block 4,096, which a member that only witnesses reaches in hours. It now continues across steps.

**Second fix.** After a bootstrap, or from a backup without records, the nodes lack that salt. The erasure then recorded nothing, and an
acknowledged one was undone by a backup that lacked the salt. Each erasure of a lost record now also has a tag from a secret of the signing
key, and the scan tries the secrets of all keys that the node has. It waits while the current key is present but cannot sign, unless the member is barred
(`TestRestoredBarredMemberReadsWithoutAWorkingSigningKey`).

**Rejected.** A tag from the block's hash would need no secret, but would tell every member which record was erased. A rotation could
carry the old secret, encrypted under the new key, but every rotation would then show an unreadable tag in audits, and a lost key has none to pass on.
Erasing the record again under the new key works, as a run on real processes showed. A rotation does not do that by itself: it would
have to search the chain and append any number of blocks, and a second bootstrap loses the list of those records.

**Tests.** sequencer `TestErasureOfALostRecordSurvivesTheRestoreOfANewerBackup`, which destroys the key,
`TestErasureOfALostRecordSurvivesWithoutACommonFirstRecord` and `TestRestoreRepeatsErasuresOnceTheSigningKeyWorks`; endtoend
`TestErasureNamesTheRecordsThatARestoreHasLost`.

**Cost.** Each erasure of a lost record appends up to two tags, also when it is repeated. Whoever was shown the first record's metadata can
recognize these erasures. The scan computes one more HMAC per record and key.

**What remains.** Without the first salt on either side and with the key destroyed, the erasing and the restored nodes have no secret in
common, so whatever the latter can read, every member can. `lost_ids` therefore still names a record whose erasure rests on the key alone.
`testdata/known-issues/erasure_after_bootstrap_is_undone_by_new_key.py` shows it. A barred member's erasure reaches no peer, and a restore
replaces all three disks, so every surviving byte is the same with and without it.
