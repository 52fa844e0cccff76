# 311: an exemption covered the forked ends of ranges

- **Found by** the models that develop the project, by reading, while they studied bug 23.
- **How it showed.** On the resolver with a real store and ledger, an accomplice answered for a chain that the peers hold with
  ranges that each end in a fork. The node stored 400 branches, where an allowance pays for 200. Each further block of the chain
  could bring one more, of up to 64 KiB, so two members had no storage bound.
- **Cause.** The peers were asked about the needed block, and their answer exempted its whole range.
- **Fix.** A range off the main branch is exempt only if the peers hold its last block. The resolver asks them for that when it
  refuses such a range.
- **Test.** ancestry `TestExemptionDoesNotCoverTheForkedEndsOfRanges`;
  `TestForksThatEndAfterTheNeededBlocksAreExemptIfThePeersHoldTheirEnds` guards the other side.
- **Failed attempts.** None.
- **Cost.** Once the sponsors' branches are spent, each such range takes one more round trip.
