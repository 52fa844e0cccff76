# A lost proposal is committed beside a duplicate

**Found by.** A model acting as tester, by reading the fix of [893](893-approval-lost-with-its-key-is-repeated.md).

**How it showed.** A restore lost the record of an own proposal of a trade. The member committed it by hand, from a disclosure, and also
approved the counterparty's duplicate by hand, in either order. Two decisions of one trade could then commit.

**Cause.** Only the record that keeps a proposal takes the trade's idempotency key. A commit relies on that record, and did not check that it exists.
A mark did not help, because the commit itself was not lost. `CheckApprovable` had refused the approval if the backup had the inbox key, and went with 893.

**Fix.** A commit of a trade needs a record that binds its proposal, so the operator imports it first. That import fails while another decision holds the trade.

**Test.** matching `TestLostProposalIsCommittedOnlyWhileItHoldsItsTrade`.
