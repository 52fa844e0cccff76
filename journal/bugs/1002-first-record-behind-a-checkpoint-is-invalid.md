# A new member's first record is refused as invalid

**Found by.** A model acting as tester, in 1 of 500 seeds of `TestSeedsWithArchives` on a build whose nodes took turns to tail.

**How it showed.** The first append of a newly admitted member with an archive failed with `invalid request: first block has no credential`, which no client retries.

**Cause.** The leader adds the credential of block 1, and tips, to an entry's first proposal. A new member archives the others' history before it has a block, so that proposal can be an archive checkpoint.

**Fix.** The leader completes the first proposal that has a block.

**Test.** sequencer `TestFirstRecordGetsItsCredentialBehindAnItemWithoutABlock`.
