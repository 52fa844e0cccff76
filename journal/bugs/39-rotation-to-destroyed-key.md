# 39: a delayed rotation moved the chain to a destroyed key

**Found by** the models that develop the project; reproduced by a model acting as tester.

**How it showed.** An activation timed out while the disks hung, with a batch of 300 records behind it. The operator deleted
the unused key, and the disks recovered. After a third key, appends got receipts, but nothing was ever published again.

**Cause.** The key of a range's last block signs the range. A whole range lay under the destroyed key.

**Fix.** A rotation is an entry by itself. Until its block is in the leader's store, the leader orders only further rotations and
erasures without a block; a new leader applies its log first. A rotation to a key that the node lacks starts a new range, so the
blocks before it are published, and the next rotation shares its range.

**Rejected.** Refusing a reload that drops the key of an uncommitted rotation: a restart bypasses it.

**Test.** sequencer `TestThirdKeyRescuesADelayedRotationToADestroyedKey`.

**Cost.** Appends pause for one publication after a rotation, and for one commit after an election. With
`max_blocks_per_signature` 1, no range can hold two rotations, so the format allows no rescue.

**What remains.** A key can also be lost, on all three nodes, between the acknowledgement of a full range and its publication.
`testdata/known-issues/lost_key_leaves_full_range_unsigned.py` shows it. Nothing can repair that afterwards: a range has at most
`max_blocks_per_signature` blocks and is signed by the key of its last one, so no new key reaches the first of them, and other blocks at
their sequences would be convicted by the receipts. Only a bound on the unsigned blocks would prevent it. That was not built: every
255 blocks would wait for a commit, a signature and its storage on two disks, and appends would stop whenever the own blocks wait at the
gate, as during a catch-up. It would trade a certain loss of availability for a key that is lost within about 100 ms of a large batch.
