# 425: supplied files still revoked an honest member, in two proposals

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 185.
- **How it showed.** A governor signed a routine amendment whose authority was a void removal, and then a change that ratified
  only that amendment. The removal took effect, with a void revocation.
- **Cause.** `sign` took the governors' signatures on an amendment for consent to everything that it builds on.
- **Fix.** A passed amendment confirms only itself. A passed change of governors also confirms what it ratifies, if all that it
  builds on is confirmed. Everything that a proposal would put into effect must be confirmed.
- **Test.** roster `TestSuppliedAmendmentsCannotMakeAGovernorRatifyAVoidOne`; the tester's three scripts.
  roster `TestPassedAmendmentConfirmsNoneOfItsRemovals` and `TestPassedChangeWithAVoidAuthorityConfirmsNothingThatItRatifies` cover two
  rules of the second fix whose removal had failed no test.
- **Failed attempts.** The first fix covered only changes of governors behind the ratified amendments. The tester passed it with a
  listed revocation, and with a direct ratification.
- **Cost.** None for a current proposal.
