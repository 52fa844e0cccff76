# The next accepted submission voids an accepted root key replacement

**Found by.** A model acting as tester.

**How it showed.** A replacement and the revocation of one of its signers were submitted at one node without a pause. Both
succeeded, and the replacement was void.

**Cause.** The check of a submission pinned the path, but the real merge did not. Before the first vote, the lower hash won.

**Fix.** A submission must void nothing in the real merge either. If only that fails, the call waits up to 2 s for the node's
vote, and then answers `unavailable`.

**Test.** roster `TestSubmissionWaitsForTheVoteForThePreviousChange`.

**Failed attempts.** None.

**Cost.** The second of two such submissions waits up to 0.5 s.
