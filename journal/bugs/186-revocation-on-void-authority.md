# 186: a revocation that followed a voided removal was void too

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One side of a partition accepted a root key replacement and then a revocation. A concurrent
  `change-governors` voided both, although all signers remained, and a second `submit` asked for more signatures.
- **Cause.** A revocation names its authority, and takes effect only with it. The manual promised more, and the refusal named the
  wrong cause.
- **Fix.** Only in part. The loss is reported, as before. `sign` and `submit` now refuse such a file as signed by retired
  governors, and the manual states the limit.
- **Test.** roster `TestRevocationThatBuildsOnAVoidAmendmentMustBeProposedAgain`.
- **Failed attempts.** Not tried: letting the revocation stand without its authority. A bundle carries an amendment with what it
  builds on, and a verifier would put that into effect.
- **Cost.** None.
