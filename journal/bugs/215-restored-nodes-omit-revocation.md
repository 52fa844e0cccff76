# 215: restored nodes denied a revocation that followed the backup

**Found by** a model acting as tester.

**How it showed.** Until a peer was reached, blocks lacked the mark `revoked`, and the roster listed the member in good standing.

**Cause.** Marks, the roster and the proofs needed only a sibling's documents, and the siblings had the same backup.

**Fix.** A restored node answers those reads with `unavailable` until one recovered peer has reported, which follows its documents,
or until the chain is confirmed. A barred member, to which no peer reports, is exempt.

**Test.** endtoend `TestRestoredNodesShowNoStandingUntilAPeerReports`.

**Cost.** Restored nodes without a peer serve no blocks and no roster. The status and the submission of amendments do not wait.
