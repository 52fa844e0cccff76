# 228: a restarted peer forgot a certificate that starts in its future

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a renewal with a start one hour ahead, the node stopped and its peer restarted. The holder of the
  replaced key then got a link, and the graph.
- **Cause.** The fix of bug 179 ignored a stored generation in the future, although such a certificate is valid since bug 18.
- **Fix.** The peer keeps every generation, as a running peer and the siblings do. Its refusal names the `--later-than` that
  replaces the certificate.
- **Test.** transport `TestRestartedPeerKeepsAGenerationInItsFuture`. It replaces the case of
  `TestPeerRefusesAReplacedCertificateAfterItsRestart` that required the row to be ignored.
- **Failed attempts.** Rejected: limiting a loaded generation to the present. That admits a replaced certificate that starts in the
  future too, as every one before a `--later-than` does.
- **Cost.** A peer's restart no longer lifts the need for `--later-than`, which the node's own organization has anyway.
