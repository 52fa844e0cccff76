# 446: a void quota made earlier bundles invalid beside the current amendments

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member exported a record while a quota was in effect, and a concurrent `change-governors` then voided the
  quota. With the current export of the amendments, both verifiers rejected that bundle for good.
- **Cause.** A bundle carries every amendment in effect, and the format required that all of them take effect after the supplied
  ones.
- **Fix.** Beside supplied amendments, both verifiers ignore a bundled one that ends without effect, if it only grants something.
  A block that needs it still fails. A void revocation or change of governors stays an error, since the bundle may be the newer of
  the two: [bug 440](440-earlier-export-rejects-later-bundles.md).
- **Test.** verifier `TestVerifiersIgnoreAnAdmissionThatTheSuppliedAmendmentsVoid`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** With supplied amendments, `lace verify` checks the signatures of the bundle's other amendments twice.
