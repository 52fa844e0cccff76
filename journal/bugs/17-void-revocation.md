# An accepted revocation loses its effect

**Found by.** The models that develop the project. A model acting as tester reproduced it.

**How it showed.** In three ways: a concurrent `change-governors` omitted it; a node restarted with the losing change in its
configured amendments and stayed ready; and the third of three concurrent revocations fell short of signers.

**Cause.** An epoch's end voided every omitted amendment. A pin overrode the votes silently. The third case is inherent.

**Fix.** A revocation of version 3 crosses epochs. A node whose pin is outvoted is not current and casts no vote. For the third
case, `submit` says that its success is provisional, and each node logs and counts an amendment that loses its effect. See
[ordered-governor-changes](../ordered-governor-changes.md).

**Test.** roster `TestRevocationOutlastsAChangeOfGovernorsThatOmitsIt`, `TestOutvotedPinIsReportedAndCastsNoVote`,
`TestThirdConcurrentRevocationIsReportedAndStandsWithAnotherSigner`; membership
`TestOutvotedConfigurationIsReportedUntilItIsRemoved`, `TestLostAmendmentIsCountedAlthoughTheVoidCountStays`;
simulator `TestThirdConcurrentRevocationIsReportedUntilAnotherGovernorSigns`,
`TestNodeWithAnOutvotedPinIsNotCurrentUntilItsConfigurationIsCorrected`.

**Failed attempts.** Making every revocation permanent lets one governor with two revoked keys revoke the rest: the documents
equal those of the third case.

No rule can separate them, because a roster is a function of the documents. Governors 0 to 4 have a threshold of 3. Two revocations
remove 2 and 3, and a third, signed by 1, 2 and 3, removes 4. Either all three were signed at once, or governor 1 signed the third
later with the two revoked keys. `third_concurrent_revocation_is_void.py` is an expected failure. It once passed: all three stay
only if the third wins the first vote. In 1 of 12 further runs no vote had been cast when the partition ended, which leaves that to the hashes and the
timing. The script now waits until a majority has voted for the first revocation.

**Cost.** A signed revocation never expires. A node with an outvoted pin needs its operator.
