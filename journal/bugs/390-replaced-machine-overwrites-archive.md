# 390: a replaced machine overwrote its successor's archived segments

- **Found by** a model that acted as a tester, which saw it once. Another such model, and the models that develop the project,
  reproduced it on real processes.
- **How it showed.** A replaced machine rebooted with a sealed segment that it had not archived yet. It replaced the file of that
  number in the archive, and `lace check` failed at its successor, which had to fetch the segment again. In a test, an open store
  then returned another creator's range for a block.
- **Cause.** Both machines have the subdirectory of their node index, and fencing did not cover it. A record's checksum is seeded
  with its offset, so it also holds for another store's record there.
- **Fix.** A node moves segments only while a sibling counts it as a holder, which excludes every fenced process. A lookup also
  checks that the record holds the block.
- **Test.** replica `TestMoverChangesTheArchiveOnlyWhileASiblingCountsTheNode`, blockstore
  `TestArchivedLogThatAnotherStoreReplacesGivesNoWrongRange`.
- **Failed attempts.** The first version had no exception. A node that started without a free byte then stayed closed, because it
  could not record its process and no longer freed space. On a nearly full disk it now moves the segments that the archive lacks
  (`TestFullNodeThatNoSiblingCountsMovesSegmentsButReplacesNone`). Rejected on paper: an owner file in the archive. A clone has the same owner, and a machine that takes its
  index back would need a way to claim it.
- **Cost.** A node without a link to either sibling keeps new segments local. A machine that is suspended with a move due can
  still finish it before it notices its closed links; the successor repairs that segment.
