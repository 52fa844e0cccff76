# 195: a lagging node erased an open proposal that had an answer

**Found by** a model acting as tester.

**How it showed.** A sibling listed an approval of a proposal without a rule, and refused its erasure. A node with a full
disk erased it, so the party's decision stayed pending.

**Cause.** "No answer" was taken from the local graph.

**Fix.** An own proposal counts as unanswered only after a sibling's frontier. Other erasures still need none.

**Tests.** decisions `TestOwnProposalIsErasableOnceClosed`.

**Cost.** A node that lags both siblings answers `unavailable` to the erasure of such a proposal.
