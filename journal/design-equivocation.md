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
the honest blocks that point to them.

## Naming the importer

| Count per member | Why not |
|---|---|
| Fork ranges by the neighbor that sent them | Honest relays send most of them |
| Pointers to blocks outside the main branch | The main branch is local, so an honest member behind a partition collects thousands |
| Distinct local branches pointed to | An accomplice that imports a sibling before each block of one chain splits that chain into as many local branches, and frames an honest member |

Nodes count the pointers that conflict with the same member's previous pointer to that offender. That depends on the member's own
signed chain alone. The ancestor test walked one parent branch at a time, which an offender could make linear, so branches have jump pointers.

## Cursors beside many forks

A cursor listed every branch. Raising its limit of 262,144 heads would not have helped: at that size it fills a 16 MiB request, and a list of
270,000 forks had not finished after 100 s. An arbitrary subset of branches has no bounded description that is valid in every log order.

| Option | Why not |
|---|---|
| Store large head sets on the node | Unbounded storage, or cursors that expire |
| Omit fork branches from lists | A client could no longer verify the ancestry from a list |
| Cover a branch by the block that points to it | Packs also bring branches that nothing points to |

Beyond 4,096 heads a cursor has one head per creator and a position in one log. Other nodes ignore the position and repeat the forks.
