# 197: a replaced paired process and the third node denied shown blocks

- **Found by** a model that acted as a tester, on real processes. The read barriers had caused it.
- **How it showed.** A paired machine was cut off and replaced. The replacement and its partner showed a block, while the old
  machine and the third node reached only each other and answered `not_found`.
- **Cause.** A promise kept a node from counting the third as a holder, but not from taking or giving its frontier.
- **Fix.** A frontier counts for a negative answer only if both nodes count each other. Recovery and vouchers take it as before.
- **Test.** simulator `TestNodeWithAPromiseShowsNothingThatOnlyTheThirdNodeConfirms`.
- **Failed attempts.** None.
- **Cost.** In the state of bug 10, the two healthy nodes also refuse reads of the graph, since they cannot tell it from this one.
