# 435: blocks under a void admission or root key made exports invalid (open in part)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A concurrent `change-governors` voided an admission, or a root key replacement, that was in use. `lace
  export` succeeded, but both verifiers rejected an honest member's own interval with `unknown member`, or its decision with
  `unknown root key`.
- **Cause.** A node keeps such blocks valid through the void amendment, since others point to them. Bundles and `GetRoster` carry
  only the amendments in effect.
- **Fix.** An export is valid or refused. It omits the proposals under such a key that an interval's verdicts answer, and the
  answers of a member without admission that do not count. Any other such block makes it `failed_precondition`, with the remedy.
- **Test.** apiserver `TestExportUnderAVoidKeyIsValidOrRefused`, `TestIntervalWithAVerdictOnAProposalUnderAVoidKeyVerifies` and
  `TestProofUnderAVoidKeyIsNotExported`. `void_root_key_blocks_export.py` in `testdata/known-issues` is expected to fail.
- **Failed attempts.** On paper: bundles that carry void amendments. Retired governors can sign any number of void admissions, so
  a verifier would attest invented members. An accepted root key has no such flaw, but it needs votes in the bundle format and in
  both verifiers.
- **Cost.** Until the governors pass the key again, a decision or proof that needs it has no export, and `GetRoster`'s updates do
  not verify those blocks.
