# 576: the verifiers differed on a bundle with over 1,024 void grants

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With 1,025 quota amendments in a bundle, and a supplied change of governors that ratified none, `lace verify`
  exited with 1 and the Python verifier with 0.
- **Cause.** The search for a bundle's void grants ended at the limit on the void amendments that a roster keeps.
- **Fix.** A verified amendment beyond that limit counts as void too.
- **Test.** bundle `TestVoidGrantsBeyondTheRostersLimitAreOmittedToo`.
- **Failed attempts.** None.
- **Cost.** None.
