# 575: a lagging node acknowledged references to a revoked member

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A follower was paused for under a second while its organization acknowledged a revocation. It then accepted 8
  of 8 references to that member, after the leader had refused one.
- **Cause.** Only the node that took the call checked the creator's standing. With a sibling's recently reported heads, it asked
  nobody.
- **Fix.** A reference waits until one sibling states that it has not barred the creator, or the node itself has. The reported
  heads and their two messages are deleted.
- **Test.** sequencer `TestLaggingNodeRefusesAReferenceToAMemberThatItsSiblingsHaveBarred` and
  `TestOneSiblingsBarRefusesNoReference`. They replace `TestReferenceToReportedBlockNeedsNoRoundTrip`, which asserted the deleted
  shortcut.
- **Failed attempts.** On paper: the read barrier before each batch, which would hold up a stream's other records. The first fix
  took any sibling's bar as final. Another tester showed that an outvoted node then made its siblings refuse references to a
  member in good standing (594).
- **Cost.** A round trip to a sibling for every batch with references, where only those to the newest blocks had one.
