# 470: a full follower lagged with its erasures under large appends

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One follower's disk was full, the other's fsync took 1.1 s, and the organization appended 2.5 to 5 MB/s. The
  full node erased after 8 to 26 s, later the longer the load lasted, and its `GetContent` was `unavailable`.
- **Cause.** The leader answered each query about erasures after a barrier, with one page of 2 MiB of its log. The log grew by
  more than that during a barrier, so no answer was complete.
- **Fix.** An answer covers up to 32 pages, in steps of the loop, and is complete once it reaches the index of its barrier. The
  leader reads for one query per sibling at a time.
- **Test.** simulator `TestNodeWithoutSpaceForTheLogErasesBesideASlowSiblingUnderLargeAppends`; the tester's script.
- **Failed attempts.** On paper: omitting the barrier for incomplete pages leaves the last one incomplete again. Reading only the
  commands of entries turns a sequential read on the loop into thousands of random ones.
- **Cost.** None. A load beyond the slow disk's throughput still makes barriers time out, at every node.
