# 4 and 5: two dishonest members leave honest ones with different blocks (open)

**Found by** the models that develop the project.

**How it shows.** `testdata/known-issues/accomplice_relays_forked_ends.py`, on real processes. An accomplice points to an honest block, and answers for its past with 201 of a forker's
ranges that each continue into a fork. After 45 s:

| Bug | Effect | Cause |
|---|---|---|
| 4 | One organization holds 201 forked blocks, the other 176 | An organization points to at most 175 direct branches |
| 5 | A decision is `disputed` at one and `pending` at the other | The verdict is on a withheld branch |

A second way to bug 4 was shown on the resolver: an importer's block needs 190 forks and a long branch, and its source stops after the first batch. The literal bug 5,
`pending` beside a commit, passes within seconds: the committing node had the approval on its main branch, whose tip no branch count withholds.

**Why no accounting rule fixes it.** A signature covers a whole range, and the store exposes whatever it holds. Take any rule that limits the ends which no block
needs.

1. A limit per node fails. The accomplice fills it, and an honest member then references the middle of one more range. The node must defer that block for good.
2. A limit per sponsor fails, as [bug 23](23-relayed-ends-stall-honest-chain.md) showed.
3. A limit per neighbor, of n, fails on a path. A relay takes n from the accomplice and one from an honest neighbor. It has no other signature for the needed blocks, so
   the next node, whose only honest neighbor it is, must take n + 1 from it. That node cannot give the relay more than the accomplice, since it cannot tell them apart.
4. Without a limit, the branches are unbounded, as in [bug 311](311-exemption-covers-forked-ends.md).

**What would fix it.** Two changes together: a store that keeps a range's end only as the signature's evidence, unexposed, and a staging file for a past until its sponsor
closes. The first changes the log, the packs, the bundles and both verifiers. Neither was built.

**Attempts.**

- Built and kept: [a limit per neighbor](23-relayed-ends-stall-honest-chain.md), of 8 branches unless the neighbor signs for them. An accomplice that signs nothing now leaves no difference.
- Built and dropped: that limit of 8 for every neighbor. The script passed, but an honest relay could no longer deliver an honest block, as case 3 predicts: ancestry
  `TestRelayThatSponsorsForkedEndsDeliversThemAtItsOwnCost` failed. A stalled honest chain is worse than a forker's missing blocks.
- On paper: merging a range's needed part into its successor drops the forked end. A range holds at most `max_blocks_per_signature` blocks, so empty blocks before each end defeat it.
- On paper: branches that refill would end both effects after hours, and let an importer add branches for good.

**Way around.** `LaceWithheldHeads` reports it. The governors revoke the accomplice and raise the organization's quota.
