# 268: the fix of 167 made the erasure of 4,096 large appended records fail

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With 192 KiB of payload or of terms, and 10 ms between the siblings, `lace erase` failed after three
  attempts.
- **Cause.** The search for answers read each record whole. Its progress is per node, and each attempt went to another.
- **Fix.** It reads only the terms, as in [245](245-erasure-of-large-proposals.md). A node that times out after some progress says
  so, and the Go client then repeats the call at that node, without counting a failure.
- **Test.** ownchain `TestTermsAreReadAndVerifiedWithoutThePayload`, client `TestErasureStaysAtTheNodeThatContinuesItsCheck`, and
  the tester's script in both variants.
- **Failed attempts.** Reading only the terms left large terms failing. Reading only the salt was rejected: no checksum covers it
  alone, so damage would hide an answer.
- **Cost.** An erasure reads all terms of its records once.
