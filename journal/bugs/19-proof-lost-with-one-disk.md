# 19: a listed proof was lost with one disk

**Found by** the models that develop the project, which had documented it as a limit. A model acting as tester reproduced it.

**How it showed.** A node that was cut off for a second received two branches and listed the proof. After its disk was
replaced, none of six nodes held it.

**Cause.** A proof was listed as soon as one node had saved it.

**Fix.** Proofs and the marks that follow from them wait for a second holder. A proof on one disk can still be lost, but no
client has seen it.

**Tests.** replica `TestBarriersCoverDocuments`; apiserver `TestNothingIsShownWithoutASecondHolder`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
