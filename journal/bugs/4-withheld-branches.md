# 4, 5 and 23: two dishonest members leave honest ones with different blocks, or stall an honest chain (open)

**Found by** the models that develop the project.

**How it shows.** `testdata/known-issues/accomplice_relays_forked_ends.py`, on real processes. An accomplice answers for an honest block with 201 of a forker's
ranges that each continue into a fork. After 45 s:

| Bug | Effect | Cause |
|---|---|---|
| 4 | One organization holds 201 forked blocks, the other 176 | An organization points to at most 175 direct branches |
| 5 | A decision is `disputed` at one and `pending` at the other | The verdict is on a withheld branch |
| 23 | The honest member's next record is missing at the other | It has paid for the 200 branches, and its next reference needs one more |

A second way to bug 4 was shown on the resolver: an importer's block needs 190 forks and a long branch, and its source stops after the first batch. The literal bug 5,
`pending` beside a commit, passes within seconds: the committing node had the approval on its main branch, whose tip no branch count withholds.

**Why no accounting rule fixes it.** A signature covers a whole range, and the store exposes whatever it holds. Take any rule that limits the ends which no block
needs.

1. A limit per node fails. The accomplice fills it, and an honest member then references the middle of one more range. The node must defer that block for good.
2. A limit per sponsor is today's, and the script fills it.
3. A limit per neighbor, of n, fails on a path. A relay takes n from the accomplice and one from an honest neighbor. It has no other signature for the needed blocks, so
   the next node, whose only honest neighbor it is, must take n + 1 from it. That node cannot give the relay more than the accomplice, since it cannot tell them apart.
4. Without a limit, the branches are unbounded, as in [bug 311](311-exemption-covers-forked-ends.md).

**What would fix it.** Two changes together: a store that keeps a range's end only as the signature's evidence, unexposed, and a staging file for a past until its sponsor
closes. The first changes the log, the packs, the bundles and both verifiers. Neither was built.

**Attempts,** all on paper.

- Merging a range's needed part into its successor drops the forked end. A range holds at most `max_blocks_per_signature` blocks, so 255 empty blocks before each end defeat it.
- Charging the neighbor that has sent the end moves the stall to honest relays, which a few importers can then drain.
- Preferring other sources for some seconds helps only without a partition.
- Branches that refill would end all three effects after hours, not 10 s, and let an importer add branches for good.

**Fixed parts.** A forker alone cannot do it ([bug 67](67-forker-extends-ranges.md)). A stalled chain passes a node at which over a third of the other peers hold the block, or
for which another honest member sponsors it. So, by the rules, bug 23 takes an attack on all honest neighbors of the victim.

**Way around.** `LaceWithheldHeads` and `LaceForkImport` report it. The governors revoke the accomplice and raise the organization's quota.
