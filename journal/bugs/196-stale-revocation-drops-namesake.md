# 196: a revocation of a former ID unseated the readmitted member

- **Found by** a model that acted as a tester, on real processes. The fix of bug 17 had caused it.
- **How it showed.** A revoked governor was admitted again under a new ID with its name, and seated. An unused revocation of the
  old ID then dropped the new key, and lowered the threshold.
- **Cause.** A removal also drops a key that has the name of the one it removes, for a concurrent root key replacement.
  Revocations now outlast their epoch, where a name can be anyone's.
- **Fix.** The name counts only within the removal's own epoch, in both verifiers. If a later replacement has changed the member's
  key, `submit` refuses the old file, and bug 184's alert covers a race.
- **Test.** roster `TestRevocationOfAnEarlierEpochDropsNoGovernorByName`; the vector "removal of an earlier epoch drops no key by
  name".
- **Failed attempts.** None.
- **Cost.** None.
