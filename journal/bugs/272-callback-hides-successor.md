# 272: the callback kept a replaced machine from learning of its successor

- **Found by** a model that acted as a tester, on real processes. The fix of bug 47 had caused it.
- **How it showed.** Without `mesh.sibling_listen`, a replaced node 1 with its successor's certificate raised no alarm, and took
  that one's peer link about once a second.
- **Cause.** It was refused before the hello of the cluster channel, which is what tells a process that it is superseded.
- **Fix.** If the node at the address disowns a link of that channel, the acceptor sends its hello on it, reads nothing, and
  closes it after 0.5 s. The link displaces no other.
- **Test.** node `TestProcessThatFailsTheCallbackLearnsOfItsSuccessor`.
- **Failed attempts.** Rejected on paper: stopping on the refusal itself. A replacement that dials before its address has moved
  would then stop too.
- **Cost.** The holder of a leaked mesh key learns the three nodes' certificates and the start times of their processes.
