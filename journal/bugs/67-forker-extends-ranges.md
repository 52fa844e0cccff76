# One forker stalled an honest chain by extending the ranges that it was asked for

**Found by** a model acting as tester, with a mock member beside real processes.

**How it showed.** The mock relayed an honest block that pointed into its chain, and answered the request by hash with 201 ranges that each ended in a forked
block. No other organization had the victim's next record after 60 s.

**Cause.** The honest sponsor of the needed block paid for each whole range, and for its branch. The victim then pointed to all 201 heads: its count skipped
branches into which another member points, but other nodes charged it for them.

**Fix.** A range that its own creator sends has no sponsor. It extends the main branch on the account, or is deferred, and a node asks other neighbors for it.
[Bug 232](232-backlog-from-creator-throttled.md) gave the main branch its sponsors back.
Tips count every branch. They also stop at 7/8 of the allowance's bytes, and resume as those refill.

**Tests.** ancestry `TestForkFromItsOwnCreatorIsNeverSponsored`; quota `TestBranchCountsForTipsAlthoughAnotherMemberPointsIntoIt` and
`TestTipsToForksStopBeforeTheAllowanceIsSpentAndResumeAsItRefills`.

**Rejected by argument.**

- Charging a range's end to its source spends honest relays' branches for good.
- Sponsoring a creator's range if it ends at the needed block: ranges of one block cost almost six times as much.
- Pricing branches from the disk, from the first fork point: a fork at an old sequence would withhold the main head for good. Prices are summed in memory
  instead, up to one base per branch. So a branch that was stored before a restart is free for the tips' byte limit, as all were before.

**Cost.** An organization withholds its tips earlier. An accomplice can still send a forker's extended ranges; the threat model says so.
