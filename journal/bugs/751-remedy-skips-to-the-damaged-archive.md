# 751: the remedy for lost archive metadata skipped to the same archive

- **Found by** a model acting as reviewer, by reading the manual beside `RequestSkip`.
- **Symptom.** For a segment that has lost both copies of its metadata, the manual advised to delete `graph/` on one node at a time. In
  `TestEmptyOrOutdatedNodeSkipsToTheArchive` without the objects of segment 2, the emptied node skips past that segment, and again cannot read its blocks.
- **Cause.** A skip reads only its target's metadata. The advice worked only if the whole archive was lost, or so small that the fetch ended first.
- **Fix.** The manual now says to omit `[archive]` until that node is ready. On real processes, such a node fetched and listed the history. The
  rewrite that follows on it as leader was not run in that sequence.
- **What remains.** That needs a disk for the whole history. A repair of one segment's metadata from its neighbors' manifests and the peers' blocks would not.
