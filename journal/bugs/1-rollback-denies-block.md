# 1: a rolled-back node denied a block that it had exposed

**Found by** the models that develop the project, which had documented it as a limit. A model acting as tester reproduced it.

**How it showed.** A node exposed a block while its siblings were cut off, and its disk was rolled back. 3.5 s after its
start it was ready and answered `not_found`. With the creator down it did so after 0.3 s.

**Cause.** A block was shown while one disk held it. The guard after a start waited only for half of the peers, and for at
most 3 s.

**Fix.** A block is shown only once a sibling holds it durably, and recovery regains it from there. A voucher waits for the
partner's graph. The wait for peers is deleted.

**Tests.** simulator `TestShownBlockSurvivesTheDiskOfEitherHolder`, `TestShownBlockSurvivesARollbackWhilePaired`,
`TestPartnerThatLacksAShownBlockDoesNotVouch`, `TestNodeWithAPromiseShowsNothingThatOnlyTheThirdNodeConfirms`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
