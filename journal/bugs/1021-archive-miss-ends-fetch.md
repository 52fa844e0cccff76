# 1021: archived forks delay a catch-up beyond 10 s

- **Found by** 1,500 new seeds of `TestSeedsWithArchives`, in seed 9301412. A model that tested bug 1001 had predicted it.
- **How it shows.** Ten seconds after the faults, one node still lacks honest blocks. Its log has "a pack does not close ... the data is still being read" for one fork after another.
- **Cause,** by that log. A pack whose check needs an archived block that is not in the cache ends its fetch. The next fetch starts after a delay of up to 3.2 s, and meets the next fork.
- **Fix.** The fetch keeps its pack, or its walk through ancestors, and tries again every 20 ms until its timeout. A search that has met a read error has marked ranges as stored, so `Resolver.Rewind` discards its conclusions first.
- **At the source,** a reply of ancestors had at most eight archived ranges, so seed 9500100 of `TestSeedsWithContinuousBackup` needed 60 round trips. Counting only the cache's misses did not help there, and neither did following one chain
  at a time: the simulator's cache is too small for a search among forks. The bound is now the time that it stood for, 800 ms.
- **Test.** `TestFetchWaitsForTheArchivedTargetOfABarredMember`, and the seed in `TestNodeCatchesUpInTimeBesideManyArchivedForks`.
