# One proof per offender, and validity that ignores conviction

## Problem

A member may send 50,000 forks to different peers. They form 1.25 billion conflicting pairs (calculated). Honest members
may have pointed to different forks before anyone noticed, and their blocks must still reach everyone.

## Options

| Option | Why not |
|---|---|
| Spread every fork or every proof | The offender chooses how much all members store and forward |
| Freeze the offender's log, as Hypercore does | Honest blocks that depend on another branch could never be exposed |
| The blocklace paper's Byzantine-repelling rule | Honest blocks wait for an acknowledging block, which endangers the 10 s bound |
| A validity rule that a member points to one branch only | Colluders evaded it, and it could halt honest members (model) |
| AlephBFT's reliably broadcast alerts | Needs a quorum, which a partition lacks |
| Expiring evidence, as in CometBFT | A member that joins later would never learn of it |

## Decision

Two signed ranges that attest different hashes at one sequence are a proof. A node fsyncs one proof per offender and
offers it to each neighbor, forever. It includes the credentials, so it verifies offline. Advertisements carry head
hashes in slow rotation, which reveals forks that nobody references.

Conviction affects only live traffic: links close, and honest members neither subscribe nor point to the offender.
Validity depends on a block and its causal past alone, so a branch that an honest block needs is still fetched, and an
exposed block is never retracted. Honest members directly need at most 299 branches.

An accomplice can import more branches by pointing to them. The plan was to charge them to its share of bandwidth. That is not
built: links have budgets but creators have no quota, so there is no share to charge, and delaying the accomplice's blocks would delay
the honest blocks that point to them. Nodes count the imported ranges and log the peer that delivered them, which may be an honest relay.
