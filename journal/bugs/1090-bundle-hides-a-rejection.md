# A bundle hides a party's rejection

**Found by.** The model that fixed [1010](1010-bundle-proves-another-outcome.md), by reasoning; reproduced on real stores.

**How it showed.** One of two parties rejects, then approves in the same chain, and the proposer commits. Nodes counted the first verdict, so the honest party booked `expired`.
The proposer's bundle omits the rejection. Both verifiers printed `committed`, and exited with 0.

**Cause.** "First" is a claim about blocks that a bundle does not show. The proposal bounds the proposer's chain from below, but nothing bounds a party's.

**Fix.** With notaries, a party's first approval is an answer even after its rejection. The votes then rest only on blocks that a bundle shows, and nodes report what the verifiers do.
A party could already do that on a fork, so `rejected` was never final there. A party's erasure now waits for the votes in that state too. A bundle with both verdicts has `repeated_verdict`.

Without notaries the released rule stays: nodes report `disputed`, and a bundle proves only that the commit names enough approvals. With several parties, such an approval
now has the note `chain_gap`, as a commit that may hide a cancellation always had. The exit status stays 0, on which released programs rely.

| Rejected | Why |
|---|---|
| `outcome_unproved` for each approval with a gap | Every honest export with several parties would exit with 3 |
| Each party's head in the rule, as the lower bound | A retry would have other terms, and a bundle up to 50,000 headers per party |
| The new rule also without notaries | Nodes of the previous release would derive another state from the same blocks |

**Test.** decisions `TestVoteCountsAnApprovalThatFollowsARejection`, and the model of votes; the vectors `votes/reversal.json` and `notes/commit-hides-rejection.json`.
