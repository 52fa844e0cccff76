# 33 and 129: a slow archive blocked the event loops

- **Found by** the models that develop the project, and for the replay and the sequencer's loop (129) a model that acted as a
  tester, on real processes.
- **How it showed.** At 0.2 s per read, 40 repeated old ranges delayed unrelated blocks by 6.7 s, and a returning peer's replay by
  2 s. At 0.1 s, one append with 64 archived references cut other appends from 40 to 2 per second.
- **Cause.** Only the lookup of a pointer's hash had a time budget. Comparisons of ranges and heads, proofs, the replay, the
  search of an index and all of the sequencer read the archive on their loop.
- **Fix.** Every view that a loop uses has the budget, which now also covers ranges and indexes; late results are kept. A
  comparison that is late is repeated at the next heartbeats, four per member, so a fork of archived blocks is still proved. A
  late replay is left to packs. The sequencer looks archived references up in jobs. An index that is corrupt, missing or being
  replaced is a late lookup too: a job rebuilds it, and a group that needs it waits. Without the index of the last archived
  segment, every old block counts as archived.
- **Test.** `newSlowArchiveMesh` fails a test for any access from the loop:
  `TestNeighborThatLacksArchivedBlocksGetsThemWithoutAReadOnTheLoop`, `TestForkOfArchivedBlocksIsProvedWithoutAReadOnTheLoop`, and
  `TestReferencesToArchivedBlocksReadTheArchiveOffTheLoop` in `replica` and `sequencer`. For indexes,
  `TestCorruptIndexesOfArchivedSegmentsAreRebuiltOffTheLoop`, `TestGroupWaitsForTheIndexThatListsItsTarget` and blockstore's
  `loop_index_test.go`.
- **Failed attempts.** The first fix left the rebuild of an index on the loop. That also made the loop wait for a merge's writes.
- **Cost.** Up to 4 MiB of cache, and a `stat` for each lookup in an archived segment's index. Such a proof takes a few seconds.
