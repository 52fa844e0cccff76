# 303: a replaced node 2 displaced its successor at the peers

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A replaced machine of index 2 kept running with a current mesh certificate. It and its successor took each
  other's peer links about once a second. Blocks still reached the successor through its siblings.
- **Cause.** Only the lower index dials a sibling, and the old machine no longer has the address. So it never heard of its
  successor, and kept dialing the peers.
- **Fix.** A process without a sibling link asks its siblings every 3 s, on the callback channel, whether they are linked to
  another process with its index. While one is, it logs an error and dials no peer. That also covers an old machine that is
  restarted, and so has the higher incarnation.
- **Test.** transport `TestProcessDialsNoPeerWhileASiblingIsLinkedToItsReplacement`.
- **Failed attempts.** Rejected on paper: sending it the cluster's hello. A restarted machine would ignore that, or stop its
  successor.
- **Cost.** Two dials per 3 s at a node without siblings. An old machine that reaches the peers but no sibling cannot be told from
  a node in a partition, so only a new mesh certificate for its successor stops it.
