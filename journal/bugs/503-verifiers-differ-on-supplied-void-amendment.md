# 503: the Python verifier refused a supplied amendment without effect

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An auditor passed an earlier and the current export together, between which a quota had become void. `lace
  verify` accepted a genuine bundle, and the Python verifier rejected it.
- **Cause.** The Python verifier required every supplied amendment to be in effect. `lace verify` requires that only of changes of
  governors.
- **Fix.** It first resolves the supplied amendments alone, and omits those without effect. A bundle still cannot void one that is
  left.
- **Test.** verifier `TestVerifiersIgnoreASuppliedAmendmentWithoutEffect`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** It verifies the supplied signatures twice. One difference stays, and the manual states it: on the blocks of a member whose
  supplied admission is void, `lace verify` exits with 3 and the Python verifier with 1.
