# 2: a rolled-back node omitted a proof and a revocation

**Found by** the models that develop the project, which had documented it as a limit. A model acting as tester reproduced it.

**How it showed.** After a rollback, `ListEvidence` was empty and `GetRoster` showed no revocation, although that node had
listed both.

**Cause.** Documents were shown while one disk held them, and recovery compared only sequences.

**Fix.** A response with documents, and `SubmitUpdate`, wait until a sibling has saved them. Recovery takes each sibling's
documents and forks.

**Tests.** replica `TestBarriersCoverDocuments`, `TestRecoveryRegainsTheSiblingsDocumentsAndForks`; apiserver
`TestNothingIsShownWithoutASecondHolder`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
