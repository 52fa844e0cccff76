# 255: `lace check` passed corrupt generations and deleted documents

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** It exited with 0 after a flipped bit in `peer-generations`, and after the deletion of `membership/documents`.
- **Cause.** It never read the first, and a network without amendments had no second.
- **Fix.** It verifies the first. A node now always writes the second, and the check requires it wherever the first shows that
  this release has run.
- **Test.** endtoend `TestCheckFindsCorruptGenerationsAndDeletedDocuments`.
- **Failed attempts.** None.
- **Cost.** One small write at a first start.
