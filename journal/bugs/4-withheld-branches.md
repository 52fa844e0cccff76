# 4 and 5: two dishonest members leave honest ones with different blocks (open)

**Found by** the models that develop the project.

**How it showed.** On real processes, an accomplice pointed to an honest block, and answered for its past with 201 of a forker's ranges that each continue into a fork.
One organization then held 201 forked blocks and the other 176, for good. A decision was `disputed` at one and `pending` at the other.

**Cause.** A barred member's blocks spread only in the past of a tip, and an organization points to at most 175 direct branches. An accomplice has several ways to leave
more: forked ends, a long fetch that it ends early, or pointers into the middle of ranges.

**Test.** `testdata/known-issues/accomplice_relays_forked_ends.py`.

**Built, landed and reverted: offers.** Commit `9b1ea04` has the code and its tests. A node offered its withheld heads to its peers in a new message, and the barred member's own
account paid for them: 1,024 branches at once, and then one in 24 s, until a frontier had 8,192 heads. The stored format, bundles and verifiers were unchanged.

- The script passed, and so did 6,000 simulator seeds and the reproductions of dishonest members. With 3,840 forks offered to one node of real processes, three organizations had
  equal frontiers 23 s after the last.
- It was never complete. An accomplice can do whatever an honest peer does, so it could empty the account and fill the frontier. In a run that did, the sets stayed different.
- It let two members stop an honest chain for good, which is [bug 415](415-offered-forks-stall-honest-chain.md).

A further attempt must first make a pointer to a held branch count against its creator, or keep honest blocks from pointing to one that has too many branches in its past.
[Bug 451](451-pointers-to-relayed-ends.md) provides neither: it sizes the allowance for the ends that exist without offers, and offers would add to those. Nor can the branches that a waiting
sponsor earns carry withheld heads, since each such tip would hold the organization's chain for 7.2 minutes.

**Why no limit on the intake fixes it.** A signature covers a whole range, and the store exposes whatever it holds.

1. A limit per node fails. The accomplice fills it, and an honest member then references the middle of one more range.
2. A limit per sponsor fails, as [bug 23](23-relayed-ends-stall-honest-chain.md) showed.
3. A limit per neighbor, of n, fails on a path. A relay takes n from the accomplice and one from an honest neighbor, and the next node must take n + 1 from it.

**Other attempts.**

- Built and kept: [a limit per neighbor](23-relayed-ends-stall-honest-chain.md). An accomplice that signs nothing leaves no difference.
- Built and dropped: a limit of 8 for every neighbor. The script passed, but an honest relay could no longer deliver an honest block, as case 3 predicts.
- On paper: a store that keeps a range's end unexposed, with a staging file for a past until its sponsor closes. It changes the log, the packs, every reader, the bundles and
  both verifiers, and an end that a later block needs would have to appear behind existing cursors.
- On paper: credit for ends that the relay's later tips repay. Those tips follow the blocks that need the ends, so the relay would have to sign them first, and hold back references.
- On paper: a sponsor's branches that refill. Its chain would then wait at every node that has been cut off for a while.
- On paper: merging a range's needed part into its successor drops the forked end. Empty blocks before each end defeat it.

**Way around.** `LaceWithheldHeads` reports it. The governors revoke the accomplice, and raise the organization's quota.
