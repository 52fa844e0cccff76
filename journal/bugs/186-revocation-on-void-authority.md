# 186: a revocation that followed a voided removal was void too

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One side of a partition accepted a root key replacement and then a revocation. A concurrent
  `change-governors` voided both, although all signers remained, and a second `submit` asked for more signatures.
- **Cause.** A revocation names its authority, and takes effect only with it. The manual promised more, and the refusal named the
  wrong cause.
- **Fix.** Only in part. The loss is reported, as before. `sign` and `submit` now refuse such a file as signed by retired
  governors, and the manual states the limit.
- **Test.** roster `TestRevocationThatBuildsOnAVoidAmendmentMustBeProposedAgain`.
  `revocation_after_root_key_replacement_is_void.py` is an expected failure.
- **Failed attempts.** Letting a replacement of a root key cross epochs, like a revocation, was built, and passes that script. It was
  dropped: a signed replacement that was abandoned, say because its new key leaked, then still makes that key valid after any
  `change-governors`, which is the only way to cancel it. It also leaves a revocation that builds on a losing `change-governors`.
- **What could fix it.** A revocation that names no authority. Today's signatures cover the authority, and a bundle must carry that
  amendment to check them, which puts it into effect. So this needs a new version of the format. It was not built.
- **Cost.** None.
