# 4 and 5: two dishonest members left honest ones with different blocks (open in part)

**Found by** the models that develop the project.

**How it showed.** On real processes, an accomplice pointed to an honest block, and answered for its past with 201 of a forker's ranges that each continue into a fork.
One organization then held 201 forked blocks and the other 176, for good. A decision was `disputed` at one and `pending` at the other.

**Cause.** A barred member's blocks spread only in the past of a tip, and an organization points to at most 175 direct branches. An accomplice has several ways to leave
more: forked ends, a long fetch that it ends early, or pointers into the middle of ranges.

**Fix.** What no tip brings is offered to the peers, in the new message `WithheldHeads`, and the barred member's own account pays for it. That account was unused, and is
already part of the storage bound. It refills, so a branch is deferred and no longer lost, however it came. No honest block depends on an offer. The stored format, bundles
and verifiers are unchanged. The script passes. With 3,840 forks offered to one node of real processes, three organizations had equal frontiers 23 s after the last.

**Tests.** simulator `TestHeadsBeyondAnAllowanceSpreadWithoutTips` and `TestWithheldHeadsBeyondAnAccountSpreadAsItRefills`; ancestry `TestOffered...`; replica
`TestNodeTakesOneOfferPerSecondFromItsPeersInTurn` and `TestNodeTakesNoOfferWhileItsFrontierIsFull`.

**Cost.** An accomplice can offer too, without a signature: 1,024 branches per barred member at once, and 3,600 a day. Those reach every member, use up its branches
for tips, and stay in its frontier. So a node takes no offer once that has 8,192 heads.

**Not fixed.** Beyond 1,024 branches of one forker, the rest spreads at one in 24 s, and with a full frontier not at all. `testdata/known-issues/withheld_heads_spread_slowly.py`
shows the delay. An accomplice can do whatever an honest peer with withheld heads does, so any rule that bounds memory has such a point.

**Why the intake is not limited instead.** A signature covers a whole range, and the store exposes whatever it holds.

1. A limit per node fails. The accomplice fills it, and an honest member then references the middle of one more range.
2. A limit per sponsor fails, as [bug 23](23-relayed-ends-stall-honest-chain.md) showed.
3. A limit per neighbor, of n, fails on a path. A relay takes n from the accomplice and one from an honest neighbor, and the next node must take n + 1 from it.

**Other attempts.**

- Built and dropped: a limit of 8 for every neighbor. The script passed, but an honest relay could no longer deliver an honest block, as case 3 predicts.
- On paper: a store that keeps a range's end unexposed, with a staging file for a past until its sponsor closes. It changes the log, the packs, every reader, the bundles and
  both verifiers, and an end that a later block needs would have to appear behind existing cursors.
- On paper: credit for ends that the relay's later tips repay. Those tips follow the blocks that need the ends, so the relay would have to sign them first, and hold back references.
- On paper: a sponsor's branches that refill. Its chain would then wait at every node that has been cut off for a while.
- On paper: merging a range's needed part into its successor drops the forked end. Empty blocks before each end defeat it.

**Way around.** `LaceWithheldHeads` reports it. The governors revoke the accomplice, and raise the organization's base or the forker's rate.
