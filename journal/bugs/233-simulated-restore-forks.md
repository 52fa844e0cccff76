# 233: a restore did not hear of every own block that a peer held

- **Found by** a model that ran the simulator's seeds 840000 to 849999.
- **How it showed.** In seeds 846692 and 849660 a marked restore signed sequences again, and the lost blocks reappeared.
- **Cause.** In 846692, blocks 13 to 17 waited in the causal gate of all three nodes of the peer. Two were wiped, and their
  reports sufficed. The third's report would not have covered its gate either. A node that alone has stored the blocks, or that is
  paused with them in its socket, had the same effect. In 849660 a frame was still in transit to a dishonest peer, which the
  operator then excluded. That is [bug 40](40-receipt-of-lost-block.md): a dishonest member can keep any block that it was sent.
- **Fix.** A restore waits for all three nodes of every peer. A new link replaces the old one, so nothing is then in transit from
  the lost machines. A node reports to a peer only once that peer's ranges from before the link have left its gate, by a commit or
  after 5 s. Gates of other members expire within the 6 s that a restore waits anyway; the simulator had lacked that wait. It now
  also resets the links to dishonest peers before it decides whether a restore is within the fault model.
- **Test.** simulator `TestRestoreWaitsForTheOnlyNodeWithItsLastBlock`; replica `TestPeerReportCountsOnlyWithoutPendingOwnRanges`;
  sequencer `TestRestoreWaitsForTheThirdNodeOfAPeerUntilItIsOverridden`.
- **Failed attempts.** Covering the gate alone left seed 846692 failing, since the node with the blocks was not awaited.
- **Cost.** A restore beside a dead node of a peer needs `lace override peers`, which now accepts two nodes of each peer and no
  longer skips the rest of a restore's wait. After a joint restart a peer's report can take 5 s longer. A member that is no peer,
  and is paused or cut off with a block that no peer has, is still not heard.
