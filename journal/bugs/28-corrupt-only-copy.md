# 28: one flipped bit made a ready node deny an exposed block

**Found by** the models that develop the project, which had documented it as a limit. A model acting as tester reproduced it.

**How it showed.** A member gave a block to one node and went offline. A bit of that record flipped, the repair found no copy
and discarded it, and `GetBlock` answered `not_found`.

**Cause.** The only copy had been shown. A store that discarded the end of its log also recovered from either sibling, since
its process had not restarted.

**Fix.** A shown block has a second holder. A reopened store that lacks its earlier frontier recovers from both siblings.

**Tests.** replica `TestBlockIsShownOnlyAfterASiblingsFsync`, `TestReopenedStoreThatHasLostBlocksNeedsBothSiblings`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
