# 391: a lost index stopped references during an outage of the archive (partly open)

- **Found by** a model that acted as a tester, by reading. The models that develop the project reproduced it on real processes.
- **How it showed.** With the archive unmounted and the local index of an archived segment deleted, a block that referenced an old
  one was not exposed, and its chain stalled at that node. The target did not have to be in that segment.
- **Cause.** The search for a block's segment reads the heads in the indexes that it passes, and only the archived log can rebuild
  an index.
- **Fix.** While that rebuild is impossible, a job derives the heads from an earlier checkpoint and the manifests, which are
  local. The fetch of a hash from a neighbor needs only the segment's number. A forked creator's block whose hash
  is that of the main branch needs no index of fork blocks.
- **Test.** blockstore `TestLostIndexDuringAnOutageOfTheArchiveFailsOnlyReadsOfArchivedRecords`,
  `TestLostIndexDuringAnOutageOfTheArchiveHidesNoMainBlockOfAForkedCreator`. `lost_index_hides_archived_fork_block.py` shows the rest.
- **Failed attempts.** None.
- **Cost.** None in normal operation. No manifest lists the hashes of fork blocks, so a lookup of a block on a fork branch can
  still wait for the archive if a segment with its forks has lost its index.
