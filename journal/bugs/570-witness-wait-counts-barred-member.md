# 570: a wait for witnesses counted a member that was barred meanwhile

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `lace witnesses --min-count 2 --wait 25s` succeeded with a member whose revocation the node had had for 5 s.
- **Cause.** `GetWitnesses` chose the eligible members once, before its wait.
- **Fix.** It chooses them before and after each search, and searches anew when they have changed. If too few remain, the call is
  `failed_precondition`.
- **Test.** apiserver `TestWaitForWitnessesCountsNoMemberThatIsBarredMeanwhile`.
- **Failed attempts.** The first fix chose them only before each search, which can read later blocks. Its test showed that in CI.
- **Cost.** Two passes over the roster per check.
