# A bundle proves another outcome than the nodes have

**Found by.** The model that wrote the notaries named two ways. A model acting as tester found a third, which needs neither a fork nor a faulty notary.

**How it showed.** Both verifiers printed `committed`, or `cancelled`, and exited with 0, although the nodes had another state:

1. The proposer cancels, and then commits in the same chain. Nodes count its first verdict. Its bundle omits that block, and honest stamps cover the commit.
2. Two honest notaries differ at the deadline. The third stamps the deadline, and then an earlier minute, as it also does after a clock that jumped ahead.
   The bundle has the later stamp.
3. The proposer cancels on another branch. On real nodes the notaries stamped only the first branch, since they stamp no barred member. So this needs a faulty notary, as in 2.

**Cause.** A vote and an answer are the *first* of their kind, and a bundle shows chosen blocks.

**Fix.** The note `outcome_unproved` makes both verifiers exit with 3, unless the proposer's blocks reach from the proposal to the closing block, and every unrevoked
notary has voted. An honest majority has then cast the votes that are shown. Exports add those blocks, and wait up to 5 s for the last notary.

**Cost.** An honest export exits with 3 if a notary was silent until the deadline, or the proposer appended over 50,000 blocks before it closed. The report still has the state.

**Rejected.** The notaries' chains without a gap: 7 kB per second and notary at 300 members. A note that does not block: a script reads only the status and the state.
Stamps that never go back: a clock that jumps ten years would end the notary, and a dishonest one would go back anyway.

A party's hidden rejection is bug [1090](1090-bundle-hides-a-rejection.md).

**Test.** testvectors `TestVotes` (`omitted-*`), verifier `TestExitCodeShowsAnUnestablishedClaim`, endtoend `TestBothPartiesBookWhatTheNotariesDecide`.
