# 192: a lagging node exported a verdict without its proposal

**Found by** a model acting as tester.

**How it showed.** A node with a full disk exported an own approval. The bundle verified, but showed an unreadable tag in
place of the verdict, unlike a sibling's.

**Cause.** A regression of the read barriers, which let an export of own blocks wait for no other creator. The export
silently skipped a proposal that the node lacked.

**Fix.** A proposal is skipped only after a sibling's frontier of its creator.

**Tests.** apiserver `TestExportedVerdictHasTheProposalThatASiblingHolds`.

**Cost.** A round trip for each proposal that the node lacks.
