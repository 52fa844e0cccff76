# 278: a refused erasure let later ones skip their check

- **Found by** a model that acted as a tester, on real processes. The fix of bug 268 had caused it.
- **How it showed.** After one check had timed out, each refused `Erase` renewed a mark that its proposals were clear. One that
  was answered meanwhile was erased 75 s later, while open.
- **Cause.** The progress was keyed by a part of the request, renewed without advancing, and never dropped.
- **Fix.** It belongs to the whole request, ends with the request's final result, and expires a minute after it last advanced.
- **Test.** decisions `TestProgressOfACheckServesOnlyItsOwnRequest`, `TestProgressOfACheckExpiresUnlessItAdvances`.
- **Failed attempts.** None.
- **Cost.** None.
