# 268: the fix of 167 made the erasure of 4,096 large appended records fail

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With terms, payloads of 192 KiB and 10 ms between the siblings, `lace erase` failed after three attempts.
- **Cause.** The search for answers read each payload. Its progress is per node, and each attempt went to another.
- **Fix.** That of [245](245-erasure-of-large-proposals.md): it reads only the terms.
- **Test.** ownchain `TestTermsAreReadAndVerifiedWithoutThePayload`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** A batch whose terms or members still take over 5 s at each node needs a second run within a minute, or fewer IDs. The
  error says so.
