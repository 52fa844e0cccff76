# 145: a change of governors takes over by skipping late removals (open under a legacy authority)

**Found by.** A model that designed the rules, with a unit test.

**How it showed.** After several concurrent revocations, one governor and the revoked keys signed a change under the first
revocation. It became the authority, and voided the others.

**Cause.** Votes named only the authority, and any child of the authority extended the path, whichever removals it listed.

**Fix.** Votes name the late removals too, and a change extends the path only from exactly the position that it lists. See
[ordered-governor-changes](../ordered-governor-changes.md).

**Test.** roster `TestChangeCannotSkipVotedRemovals`, `TestBranchDeliversALateRemovalWithItsVotes`.

**Failed attempts.** None.

**Cost.** Each late removal causes one more vote per member, of 32 more bytes. The hole remains under a legacy authority,
until the next change of governors: `legacy_removal_lets_revoked_key_govern.py` in `testdata/known-issues`.
