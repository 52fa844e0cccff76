# 502: a lagging node refused an admission whose predecessor it lacked

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node had missed a member's second admission. It answered the third with `invalid_argument: name is in use`,
  which no client repeats elsewhere.
- **Cause.** Since the fix of 492, a node asks a sibling only before a refusal for a missing dependency, and this one was not
  marked as such.
- **Fix.** An unknown predecessor is a missing dependency.
- **Test.** apiserver `TestLaggingNodeAcceptsAnAdmissionWhosePredecessorASiblingHas`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
