# A change of governors ratifies a void revocation

**Found by.** A model that designed the rules, with a unit test.

**How it showed.** A dishonest governor added to a proposal the hash of a revocation that it had signed with revoked keys. The
honest governors' `sign` accepted it, and the revocation took effect.

**Cause.** Whatever a change ratifies takes effect, and no command compared that list with the roster.

**Fix.** `sign`, `show`, `merge` and `submit` refuse a change that lists or ratifies an amendment which is not in effect in their
roster.

**Test.** roster `TestChangeThatRatifiesAVoidAmendmentIsNeitherSignedNorSubmitted`.

**Failed attempts.** None.

**Cost.** A governor needs the current export to sign a change of governors, as the manual already said.
