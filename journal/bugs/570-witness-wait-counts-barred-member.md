# 570: a wait for witnesses counted a member that was barred meanwhile

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `lace witnesses --min-count 2 --wait 25s` succeeded with a member whose revocation the node had had for 5 s.
- **Cause.** `GetWitnesses` chose the eligible members once, before its wait.
- **Fix.** It chooses them at each check, and searches anew when they have changed. If too few remain, the call is
  `failed_precondition`.
- **Test.** apiserver `TestWaitForWitnessesCountsNoMemberThatIsBarredMeanwhile`.
- **Failed attempts.** None.
- **Cost.** One pass over the roster per check.
