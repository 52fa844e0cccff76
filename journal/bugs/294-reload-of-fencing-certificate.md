# 294: a fenced node accepted a reload that left it fenced

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node had restarted with its previous mesh certificate. `lace reload` with the current one succeeded, and
  the node stayed unready.
- **Cause.** The fix of 334 refused only an earlier certificate than the successor's, while a process rejoins only with a later
  one.
- **Fix.** The reload also refuses the successor's own certificate, and names the two remedies. Rejoining with it could make two
  running machines share one certificate.
- **Test.** endtoend `TestCertificateFromAClockThatIsAheadIsUsedAndCanBeReplaced`; the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
