# 512: a barred member's node was ready while it rebuilt its decision states

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With 40,000 proposals, a restart in turn that obeyed `lace status --wait` left `ListDecisions` unavailable at all
  three nodes.
- **Cause.** A barred member's readiness has a branch of its own, in `/readyz` and in `GetStatus`, and the fix of 252 had missed both.
- **Fix.** Both wait for the rebuild. `GetStatus` now also counts a hanging read against such a node, as `/readyz` did.
- **Test.** node `TestBarredNodeIsUnreadyUntilItsDecisionStatesAreRebuilt`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** Such a node is ready later, like any other.
