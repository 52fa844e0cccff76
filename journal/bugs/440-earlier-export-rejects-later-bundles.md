# 440: an export from before two removals converge rejects later bundles (open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A cut-off member revoked one governor, and an auditor exported its amendments. The others revoked a second
  governor, with a signature of the first. Both revocations took effect, but with that export both verifiers rejected every later
  bundle.
- **Cause.** Supplied amendments fix the order of removals, and the members' votes chose the other order.
- **Fix.** None is possible without votes in bundles. The bundle consists of the same documents as one in which a revoked key
  signs after its revocation, which the supplied files exist to refuse. Both verifiers now advise a new export, which ends it.
- **Test.** verifier `TestVerifiersNameAConflictWithTheSuppliedAmendments`. `earlier_export_rejects_later_bundles.py` in
  `testdata/known-issues` is expected to fail.
- **Failed attempts.** On paper: the bundle's order, if it has every supplied amendment. That gives a revoked key its weight back.
- **Cost.** None.
