# 439: a second admission cancelled a revocation that stayed in effect

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A member was admitted and revoked. A concurrent `change-governors` voided the admission, and a later one
  ratified the revocation. The governors then signed the admission again, as the alert says. The member appended, its revoked
  approval committed, and `lace verify` accepted that.
- **Cause.** An amendment about a member that was not admitted at its turn was dropped for good, although it counted as in effect.
- **Fix.** Such a revocation, root key replacement or quota waits for the admission, at the nodes and in both verifiers.
- **Test.** verifier `TestRevocationBarsAMemberThatIsAdmittedAfterIt`, and the tester's script.
  The unreleased vector `version 3: revocation ratified before the admission` had stated the old rule, and now expects the revocation.
- **Failed attempts.** None.
- **Cost.** In a roster with such a history, the dropped amendment applies from the upgrade on.
