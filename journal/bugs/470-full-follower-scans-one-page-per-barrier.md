# 470: a full follower lagged with its erasures under large appends

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One follower's disk was full, the other's fsync took 1.1 s, and the organization appended 1.5 MB/s. After 50 s of
  that, the full node took 27 s to erase, and it had served 2 of 46 content reads. With the fix: 1 s, and 48 of 48.
- **Cause.** The leader answered each query about erasures after a barrier, with one page of 2 MiB of its log. The log grew by
  more than that during a barrier, so no answer was complete.
- **Fix.** An answer covers up to 32 pages, in steps of the loop, and is complete once it reaches the index of its barrier. The
  leader reads for one query per sibling at a time.
- **Test.** simulator `TestNodeWithoutSpaceForTheLogErasesBesideASlowSiblingUnderLargeAppends`; the tester's script.
- **Failed attempts.** On paper: omitting the barrier for incomplete pages leaves the last one incomplete again. Reading only the
  commands of entries turns a sequential read on the loop into thousands of random ones.
- **Cost.** None. A load beyond the slow disk's throughput still makes barriers time out, at every node.
