# 367: a node never got a fork branch that it had fetched before it knew of the fork

- **Found by** a model that ran the simulator's seed 1104225.
- **How it showed.** Two starting nodes fetched from a sibling 13 ms before they learned of a conviction from it. Both then waited
  for one block for good, and no node became ready.
- **Cause.** A source skips blocks by sequence, unless the request names their creator as barred. That fetch still counted as
  covering the sibling's digest of the barred members' heads.
- **Fix.** The fetch is repeated if the node's list of barred members has changed since the request, and the digests differ.
- **Test.** catchup `TestFetchFromBeforeAConvictionDoesNotCoverThatMembersBranches`.
- **Failed attempts.** None.
- **Cost.** One more fetch from each sibling per conviction or revocation, if their heads differ.
