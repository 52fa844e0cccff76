# 23: a forker and an accomplice stalled an honest chain (open in part)

- **Found by** the models that develop the project, from the rules, and then shown on real processes.
- **How it showed.** An accomplice supplied the past of an honest block in 201 ranges that each ended in a fork. The honest
  member's next record was still missing at the other organization after 45 s, and no refill would have helped.
- **Cause.** The honest sponsor paid for the 200 branches, and its next reference needed one more.
- **Fix.** A node remembers each fork's range whose end no sponsor has needed. A branch that leaves such a range counts against
  the neighbor that has sent it. After 8 of them, that neighbor's further such ranges need a block of its own among their
  sponsors, and it pays their bytes, for up to 800 branches. An honest relay's next block provides that. With and without the
  accomplice's own block, the honest record now arrives.
- **Test.** ancestry `TestRelayCannotSpendASponsorsBranchesOnForkedEnds`, `TestRelayPaysForTheForkedEndsThatItsOwnBlocksBring` and
  `TestRelayThatSponsorsForkedEndsDeliversThemAtItsOwnCost`.
- **Failed attempts.** On paper: charging each unneeded end at once would bill an honest relay for every reference into one long
  fork. Charging the relay's allowance would let importers drain it.
- **Cost.** An accomplice can bring 800 branches beyond its allowance after each restart of a node; before, it brought 200 per
  honest sponsor. A block behind more than 8 such branches waits for its relay's next block, or for the peers' answer.
- **Second fix.** Ends that the peers hold took one round trip each, so that 160 of them outlasted a fetch, and their branches fell on the
  honest sponsor. One question now covers 256, and nobody pays: ancestry `TestForkedEndsThatThePeersHoldTakeFewQuestionsAndNoneOfASponsorsBranches`.
- **Third fix.** A member whose branches a coalition had spent waited until a third of a node's peers held the next one, which could be never. Now each of a member's
  limits grows by its own size per day, but only while one of its blocks waits. Every past is finite, so every block arrives. The wait also sets the member's used share to 1:
  a refused batch is rolled back, so no alert had fired. The tests are in ancestry's `waiting_test.go`: an accomplice that continues the forker's chain differently after each
  reference, a coalition that has spent the indirect branches, and a relay with over 800 ends. Its last test shows that a flood on each side of a partition, and ranges
  of one block, only ever waited for the refill of bytes. Pointers to relayed ends are [bug 451](451-pointers-to-relayed-ends.md).
  - Rejected on paper: a refill up to the limit, which never admits a block that needs more than the limit; and a faster rate, which an importer would get too.
  - Cost: an importer that is not revoked adds 200 branches a day at each node, or 3,200 with a third colluder, while `LaceForkImport` names it.
- **Not fixed.** The delay. An accomplice that continues the forker's chain differently after each of 200 blocks that an honest member references makes that member pay a branch
  for each, and the next takes 7.2 minutes: `testdata/known-issues/accomplice_spends_honest_branches.py`. On paper, a sponsor could continue its own last target for free. An
  importer could then do so without end, by extending the branch at a sibling in between. Charging whoever extended the branch lets the importer frame an honest member.
