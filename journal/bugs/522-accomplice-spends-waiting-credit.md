# 522: an accomplice spent the branches that a waiting member had earned

- **Found by** the models that develop the project, from the rules of [bug 23](23-relayed-ends-stall-honest-chain.md). It was shown on the ledger and the walk with a simulated clock, not on real processes.
- **How it showed.** An honest member had spent its branches, and had relayed 10 ranges that continue past the blocks that it references. An accomplice left one of those every 5 minutes, for free.
  The member's next block took 57 minutes instead of 8. With 200 such ranges that is a day.
- **Cause.** A branch that leaves a relayed range was charged to the relay whoever needed it, and beyond the limit that takes the relay's credit.
- **Fix.** A relay at its limit pays only for branches in the past of its own blocks. The ordinary sponsor pays for the others, so a limit is no longer exceeded for free either.
- **Test.** ancestry `TestAccompliceCannotSpendTheCreditOfAWaitingMember` and `TestRelayPaysForAnotherMembersBranchOnlyWithinItsLimit`.
- **Failed attempts.** On paper: charging the relay without taking its credit. A relay with one earned branch could then bring ends without limit, for a third colluder to leave.
- **Cost.** A sponsor that leaves the range of a dishonest relay at its limit pays one branch for that reference. Bug 23 already lets an accomplice cause that.
- **Not fixed.** By the code, a past of several batches costs a branch per batch if an accomplice continues the fork differently after each. That is the open part of bug 23.
