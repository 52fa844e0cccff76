# 1113: a barred member's node took the archive's older blocks for the whole graph

- **Found by** a second reader, who restored a revoked member from its archive on real processes, and then wiped one node.
- **How it showed.** That node answered `not_found` for a block that its organization had exposed, and listed no verdict for an answered proposal, while its siblings refused both calls. So did a restored node that had started while the store was away.
- **Cause.** The restored nodes skip to the archive, and no peer returns the later blocks to a barred member. The guard recognized only a graph that ends at its floor. A node that fetched the same blocks from a sibling, before it could skip them, had none.
  That takes a small window, or a history of little more than 1 GiB.
- **Fix.** A barred member's node also refuses if its graph lacks a block of its own log, and ends before the archive's last segment.
- **Left**, by reading: such a node still answers while it cannot read the archive's catalog, and until it has applied its own log.
- **Test.** End-to-end `TestBarredMemberThatIsRestoredWithOnlyItsArchiveReportsNoState` wipes a node at its end.
