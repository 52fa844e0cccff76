# 236: a revocation without its version was accepted

- **Found by** a model that acted as a tester, by reading the code.
- **How it showed.** A proposer could delete `version` from the revocation of a member that is no governor. `sign` and `submit`
  accepted it, and a concurrent `change-governors` could then void it, against the manual.
- **Cause.** Only removals of governors were checked for their version.
- **Fix.** `sign`, `show` and `submit` refuse every new revocation of an earlier version. Stored ones keep their effect.
- **Test.** roster `TestRevocationOfAnEarlierVersionIsNeitherSignedNorSubmitted`.
- **Failed attempts.** None.
- **Cost.** A revocation that an earlier release proposed, and that is not yet submitted, must be proposed again.
