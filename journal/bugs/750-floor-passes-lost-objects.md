# 750: nodes deleted the last copy of blocks that the object store had lost

- **Found by** a model acting as reviewer, by reading `RaiseFloor`, and then on real processes.
- **Symptom.** An organization with a window of 4 MiB had archived about 6 segments, and its only peer was down. All objects, or only those of
  the tiles, were removed. After 6,000 more appends all three nodes had deleted their copies, two of them while `lace status` reported the damage.
  With only the tiles lost, it reported nothing. After the emptied store, `lace check` found 6,570 of the 9,016 blocks at the node that had kept the most.
- **Cause.** A segment was read back once, at its upload, and the local copy was deleted a whole window later: 80 minutes at the peak, or
  months in a quiet network. The floor read only metadata, and took that from the cache. A lifecycle rule, a bucket that is restored to an
  earlier state, or a copy to another store that misses the last uploads would each do this. The cache also let the leader continue a lost archive,
  so the rewrite after 30 minutes needed a restart, and a lost middle segment was never written again.
- **Fix.** Each node reads a segment back, past the cache, before its floor passes it. Damage stops the floor and starts the repair, for which the siblings
  still have the blocks. The leader writes the archive again from a segment above its floor whose metadata has been lost for 30 minutes.
- **Options.** Checking only that the objects exist takes 4 requests instead of 12, but passes wrong bytes. Stopping the floor while a problem is
  reported misses lost tiles, which nothing reads. Letting only the leader check would need a second committed mark.
- **Cost.** Each node reads the archive's growth once more, 2 MB/s at the peak. That takes 64 ns per block in `BenchmarkSegment`, or 0.003 core without the transfer. A loss that cannot be repaired now fills the disk, under an alert.
- **Tests.** simulator `TestObjectsThatAreLostInsideTheWindowLoseNoBlock`. Its case of the tiles fails without the read-back. On the same real processes,
  the nodes now keep all segments of the emptied store, and pass each segment of lost tiles only after its repair.
- **What remains.** A node that skips to the archive discards its outdated log after a look at the metadata only.
