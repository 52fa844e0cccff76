# Review of the private-decision construction

A model that had no part in the design reviewed it, from the format, the privacy page and the code. It is no
cryptographer's audit and no proof.

## Faults found and fixed

| Fault | Cause | Now | Test |
|---|---|---|---|
| A proposer could repudiate a committed decision offline | It hid a false `copy` of its previous block in the proposal's envelope. Nodes ignore that field, so parties approved. Both verifiers then rejected every bundle that opened the terms | A false copy is ignored. A verifier must not reject content that a node has accepted | Vector `rule-met-with-false-copy` |
| `lace verdicts --wait-for PROPOSER` exited with 0 on a commit without approvals, even after a rejection | The wait looked at the verdict and not at the state | Pending until the rule is met, and refused once it cannot be | `TestWaitForACommitSucceedsOnlyIfTheRuleIsMet` |
| An interval showed a member's later approval, and not its earlier, binding rejection | A verdict was looked up through its own envelope, which the member can withhold, erase or point elsewhere | Every tag is matched against every readable proposal | Vector `rule-withheld-rejection-in-interval` |
| `lace verify` printed "rule met: yes" for a commit or an approval signed with a revoked member's key | The line ignored revocation | It says that this holds only if the block is not forged | `TestRuleIsNotReportedAsMetOnTheKeyOfARevokedMember` |

## What held

| Question | Answer |
|---|---|
| Do headers show who answered whom, or the outcome? | No. A proposal, an import and each verdict have one commitment, one tag and no reference. The tag is random, or an HMAC under a 256-bit salt that only the commitment depends on. Its input has the member, so two approvals differ |
| Can a verdict be forged? | Any holder of the disclosure can compute any tag, but it counts only in the named member's signed chain. The API accepts no tag and no terms that start like an envelope. The index's 63-bit match is checked against the whole tag |
| Replayed? | No. The tag covers the proposal's hash, which covers the network ID through the chain |
| Can two parties be shown different terms or rules? | Only by a collision of SHA-256: the salt has a fixed length and the envelope is canonical |
| Can a party change its verdict? | On one chain the first counts. A fork convicts it, and an approval still counts toward a commit |
| Do the same blocks give the same state? | Yes, given the same convictions and revocations. The state is a function of a set of answers, and a conviction's effect does not depend on which proof a node holds |

## What remains

- **Timing and volume.** Tagged blocks can be counted, and among quiet members they follow each other in an obvious order.
- **A proposer can turn its own commit into `disputed`**, by signing a cancellation on a fork. That convicts it. Letting the last good block
  choose between the two was rejected: the governors could then turn a commit that parties have acted on into a cancellation.
- **`committed` does not mean that the approvals came first.** The state follows from tags alone. Only `meets_rule`, which needs the commit's
  disclosure, shows the order. `lace verify` exits with 0 for any valid bundle, so a program must read both fields.
- **A bundle knows less than a node.** It holds one branch, no conviction, and only the blocks that its author chose. Its state can differ from the nodes'.
- **A revoked member's key can complete a commit.** Nothing orders a fork against a commit, so keeping approvals from being repudiated also keeps forged ones. They are flagged.
