# 298: a restart spread a root key replacement that `submit` had refused

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Another amendment passed with the old key while the replacement collected signatures. `submit` refused the
  replacement, but a restart of one node put it into effect everywhere. That barred an admitted member, or undid a revocation.
- **Cause.** The manual delivers the file to the nodes' `amendments` before the submission, and a start merged it without any
  check.
- **Fix.** A start adds such a file last, after the stored documents, and only if it voids no amendment.
- **Test.** membership `TestStartSpreadsNoConfiguredReplacementThatVoidsAnAmendment`.
- **Failed attempts.** None.
- **Cost.** That node has no links until the replacement reaches it from a neighbor. A node that does not hold the other amendment
  yet still spreads the file, which is the race of [17](17-void-revocation.md).
