# 1110: a writer that received no log entries stopped the archive

- **Found by** a second reader, with 13 faults, each aimed at the follower that writes the archive and at the one that verifies it.
- **How it showed.** With only the writer's cluster links cut, the archive grew by 1 segment in 180 s instead of 95, so no node could delete anything. No node reported a problem of the archive.
- **Cause.** Assignments and proposals use the mesh link, but a follower learns of a commit from its own log. It kept proposing a segment that was long committed, and kept answering that it was ready.
- **Fix.** An assignment names the leader's checkpoint, and a follower answers only if it has applied the same one. After 5 s without an answer the leader writes.
- **Test.** `TestArchiveGrowsWhileTheWriterReceivesNoLogEntries`.
