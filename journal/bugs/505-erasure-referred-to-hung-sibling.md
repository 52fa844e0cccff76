# 505: two full nodes referred erasures to a sibling whose disk hung

- **Found by** a model that acted as a tester, on real processes. The fix of 504 had caused it.
- **How it showed.** With two nodes full and a hanging fsync at the third, all three answered the erasure of a record with terms
  with `unavailable`.
- **Cause.** The full nodes counted every linked sibling with space, also one that served nothing.
- **Fix.** A node's report on its space also says whether its own chain, its graph and its access log serve requests,
  and only such a sibling counts.
- **Test.** sequencer `TestSiblingWithSpaceDoesNotCountWhileItsDiskHangs`, `TestSiblingWithSpaceDoesNotCountWhileItsGraphOrAPICannotServe`,
  `TestSiblingWithSpaceCountsWithoutASigningKey`, and the testers' three scripts.
- **Failed attempts.** The first fix covered only the own chain. Another tester stopped the erasures with a sibling that was still
  copying its graph. The second also required a signing key, so a full node erased an answered record beside two siblings with
  failed tokens.
- **Cost.** A field in `SpaceReport`. While that sibling waits, the full nodes search for answers for only 2 s, as in bug 167.
