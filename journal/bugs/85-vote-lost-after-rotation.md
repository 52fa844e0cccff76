# A retired governor takes over after routine key rotations

**Found by.** A model acting as tester.

**How it showed.** Two of three members replaced their root keys and rotated their signing keys. A retired governor's competing
change then won with one vote, and revoked one of them.

**Cause.** An election counted only the root keys that the members had when the governor set took office. With the old signing
key, a member destroyed its last credential of such a key.

**Fix.** An election also counts the root keys that a member has accepted, starting from those. The old signing key is not
removable, and a reload does not drop it, while that acceptance is owed.

**Test.** roster `TestMemberVotesUnderARootKeyThatItHasAccepted`; node `TestReloadKeepsTheKeyThatOwesAnAcceptance`.

**Failed attempts.** None.

**Cost.** A member that loses all its old signing keys before it has accepted the new root key still misses one election.
