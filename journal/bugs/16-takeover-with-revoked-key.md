# One governor of three takes over with a revoked key

**Found by.** The models that develop the project. A model acting as tester reproduced it.

**How it showed.** After two governors had revoked the third, one of them revoked the other with its own and the revoked key, and
governed alone.

**Cause.** A revocation needed only half of the governors in office, so that two concurrent ones would both stand.

**Fix.** Under an authority of version 3, every amendment needs the threshold of the governors in office. `sign` and `submit`
refuse a new removal of an earlier version, which would bring the old rule back. See
[ordered-governor-changes](../ordered-governor-changes.md).

**Test.** roster `TestHalfOfTheGovernorsCannotRevokeWithARevokedKey`, `TestRemovalOfAnEarlierVersionIsNeitherSignedNorSubmitted`,
and the vectors named `version 3`.

**Failed attempts.** Letting the candidate's version select the rule fails in the model, because an attacker can write version 1.

**Cost.** Of two concurrent revocations, one is void if it needs the signature of the other's target. A network whose last removal
is of an earlier release keeps the hole until its next change of governors; its nodes log a warning.
