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
- **Not fixed.** An accomplice that continues the forker's chain differently after each of 200 blocks that an honest member references makes that member pay a branch for each:
  `testdata/known-issues/accomplice_spends_honest_branches.py`. The member's chain then waits until a third of the node's peers hold the next branch. Letting the forker's account pay
  instead would end that, but would lift every importer's limit too. In the simulator, a chain also waited at a node whose only honest neighbor had taken 850 forked ends. By the rules, and not run: it can wait behind three forkers, behind a long partition with a flood on
  each side, or behind an accomplice that splits a long chain into one-block ranges.
  An accomplice that points to over 1,000 relayed ends that an organization already holds should stop that organization's chain as in [bug 415](415-offered-forks-stall-honest-chain.md).
