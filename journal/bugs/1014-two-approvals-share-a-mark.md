# Two approvals of a trade share their mark

**Found by.** A model acting as tester, by reading what the second tag reveals.

**How it showed.** A party approved, the proposer cancelled and proposed again, and the party approved before its first approval was published. Both blocks had
the same second tag. That told any member that they approve one trade, and that the first decision had failed.

**Cause.** The mark's name counts the earlier approvals, and those were read from the graph.

**Fix.** The count includes an unpublished one.

**Test.** matching `TestApprovalThatFollowsAnUnpublishedOneHasAnotherMark`.
