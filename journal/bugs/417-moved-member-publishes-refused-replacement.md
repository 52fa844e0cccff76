# 417: bug 298 remained at a member that had changed its endpoints

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A restart still spread the refused replacement, and undid a revocation or an admission.
- **Cause.** Any endpoint update of that member counted as building on the replacement, which was then merged without the check.
- **Fix.** Only an update that the new root key has signed counts.
- **Test.** membership `TestStartSpreadsNoConfiguredReplacementThatVoidsAnAmendment`; the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
