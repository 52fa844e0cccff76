# 401: a full follower neither erased nor served records beside a slow disk

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One follower's disk was full, and the other's fsync took 1.1 s. The full node still held an erased payload
  after 75 s, and its `GetContent` was `unavailable`.
- **Cause.** It asked the leader for erasures every 0.9 s, and accepted only the answer to its latest query. The leader's barrier
  took longer.
- **Fix.** The answer to any query about the same head counts, and releases the reads that preceded that query.
- **Test.** simulator `TestNodeWithoutSpaceForTheLogErasesBesideASlowSibling`; the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
