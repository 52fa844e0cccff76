# 840: a node that skipped to the archive discarded the last copy of lost blocks

- **Found by** a model acting as reviewer, together with [750](750-floor-passes-lost-objects.md).
- **Symptom.** The store had lost a segment's tiles, and the siblings' floors had passed that segment. A node that returned over 2 GiB behind still had its blocks,
  and deleted them. Without a peer they were gone.
- **Cause.** The skip compared the node's heads with the archive's metadata, and read no tile of the blocks between.
- **Fix.** `blockstore.Skip` reads back each segment from the node's floor until the archive has all its heads, one per job. After damage the node keeps its log and fetches
  what it lacks, and the leader repairs the segment from it. An empty node reads nothing.
- **Options.** Keeping the old files beside the new log until they are read back would let the node skip at once. It needs twice the window, and a second kind of log for repairs to read.
- **Cost.** About 0.6 s per local segment at 100 ms per request (calculated), or four minutes for a whole window of 12 GiB. The node fetches meanwhile.
- **Tests.** simulator `TestOutdatedNodeKeepsTheLastCopyOfLostTiles`, which fails without the read-back.
