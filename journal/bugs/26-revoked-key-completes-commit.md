# 26: a revoked member's key can complete a commit (no fix possible)

- **Found by** the models that develop the project.
- **How it shows.** A stolen key approves a proposal, and the proposer commits. The governors then revoke the member from before
  that block. The decision stays `committed`, and the approval is only flagged. Nor does the state show that the approvals
  preceded the commit; `meets_rule` does, and `lace verify` exits with 3 without it.
- **Why no rule helps.** Take two histories with the same blocks and amendments. In one, a thief signed the approval. In the
  other, the member signed it, regrets the settlement, and reports a theft. A state is a function of those documents, so it is the
  same in both. If it is `committed`, a thief can complete a commit. Otherwise any party can undo a final decision that others
  have booked. Finality wins.
- **Test.** `revoked_key_completes_commit.py`, an expected failure. Without the commit, the state is `disputed`.
