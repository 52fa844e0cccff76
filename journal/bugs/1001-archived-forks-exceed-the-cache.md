# Archived forks that exceed the cache stall an honest chain for good

**Found by.** A model acting as tester, in 1 of 75 seeds of `TestSeedsWithArchives` on a build whose nodes took turns to tail. Tailing was not the cause.

**How it showed.** All three nodes of an organization logged `a pack does not close: the data is still being read` every 3 s, and exposed no more of an honest chain.

**Cause.** An event loop reads the archive only from its cache. After a miss a job repeats the read, and the loop tries again. The search for a forked member's block reads the
fork blocks of every segment with that sequence, so the job evicted its own first segments. The simulator's cache has 32 KiB. With the default, that takes about
800,000 archived fork blocks around one sequence, which is 30 MB and within a forker's means.

**Fix.** The floor keeps the result of each such job, as the store already did for the hashes of the main branch.

**Left.** A miss still ends the fetch that met it. With that many forks, each further block that a pack needs of them costs a retry of up to 3.2 s.

**Test.** blockstore `TestEventLoopFindsABlockAmongMoreArchivedForksThanTheCacheHolds`.
