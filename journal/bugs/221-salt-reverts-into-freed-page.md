# 221: an erased salt that reverted into a reused page of `states.db` stayed

- **Found by** a model acting as tester, from the code. Shown on a simulated disk.
- **Symptom.** A page was zeroed after an erasure, reused and freed again. When its sector then reverted, the salt stayed until the next erasure or restart.
- **Cause.** The scrub reread only the free pages that it knew to be zeroed.
- **Fix.** Each pass over the free pages ends by overwriting those that were freed since.
- **Test.** `TestScrubOverwritesAValueThatReturnsToAReusedPage`.
- **Failed attempts.** None.
- **Cost.** While decisions change, up to one more fsync of that file per second, with a write of the freed pages.
