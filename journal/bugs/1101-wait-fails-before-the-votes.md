# 1101: a wait for a commit failed, and the notaries then voted for it

- **Found by** a model acting as tester, by reading the fix of [1090](1090-bundle-hides-a-rejection.md).
- **Symptom.** A party approves, and runs `lace verdicts --wait-for PROPOSER`. Another party rejects, so the wait fails with "refused", and the first one releases its funds. The other then approves, and the decision
  is `committed`. A proposer could do the same alone, with a cancellation on a branch that the notaries do not stamp.
- **Cause.** The wait treated only a commit and a dispute as open until the votes.
- **Fix.** While the votes can still decide, a wait that names the proposer has no refusing member. A wait for parties alone still fails at a rejection, after which the proposer cancels.
- **Test.** apiserver `TestWaitForAProposerWithNotariesFailsOnlyAtTheirVotes`, which fails without the fix.
- **Cost.** Such a wait ends at the votes on the cancellation, or at the deadline if the proposer never cancels.
