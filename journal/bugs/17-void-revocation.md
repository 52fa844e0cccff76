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

**Cost.** A signed revocation never expires. A node with an outvoted pin needs its operator.
