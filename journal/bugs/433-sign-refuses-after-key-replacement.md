# 433: a governor's key replacement interrupts a revocation that is being signed (open in part)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Three governors passed a quota, and then replaced the root key of one of them. `sign` refused a revocation
  that had been proposed in between, and said to propose it again.
- **Cause.** The revocation ratifies the quota. `sign` requires that a threshold of the governors in office have signed that or a
  change that ratifies it, and the replaced key adds no weight to either. The fix of 185 brought that rule.
- **Fix.** Only in part. A further signature on the quota lets the revocation keep its own signatures. The error and the manual
  now say so.
- **Test.** roster `TestFurtherSignatureMakesAProposalSignableAfterAKeyReplacement`.
  `sign_refuses_revocation_after_key_replacement.py` in `testdata/known-issues` is expected to fail.
- **Failed attempts.** On paper: counting the replaced key for its successor. A key is replaced when it has leaked, and its holder
  could then pass a void amendment for a confirmed one with one honest signature fewer.
- **Cost.** None.
