# 425: supplied files still revoked an honest member, in two proposals

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 185.
- **How it showed.** A governor signed a routine amendment whose authority was a void removal, and then a change that ratified
  only that amendment. The removal took effect, with a void revocation.
- **Cause.** `sign` took the governors' signatures on an amendment for consent to everything that it builds on.
- **Fix.** Each change of governors that a ratification would put into effect must be one that the proposal builds on, or that the
  governors have passed themselves.
- **Test.** roster `TestSuppliedAmendmentsCannotMakeAGovernorRatifyAVoidOne`; the tester's script.
- **Failed attempts.** None.
- **Cost.** None for a current proposal.
