# 47: a leaked mesh key copied content through the public port

- **Found by** the models that develop the project.
- **How it showed.** Without `mesh.sibling_listen`, a process with a copy of node 0's mesh key dialed `mesh.listen` from anywhere,
  superseded the real node and received the whole log.
- **Cause.** That key was all that identified a sibling, and one port served siblings and peers.
- **Fix.** On that port, the acceptor dials the sibling's own address and asks whether the node there has opened this connection,
  which it names by its TLS channel binding. So content goes only to a process that answers at a configured address, as on the
  links that a node dials. Nodes that are all on loopback addresses skip this, since no other machine reaches them.
- **Test.** transport `TestSiblingIsAdmittedOnlyFromTheNodeAtItsAddress`; node `TestSiblingThatDialsThePublicPortIsCalledBack`.
- **Failed attempts.** Rejected on paper: requiring `mesh.sibling_listen` stops released configurations, and protects nothing
  without a firewall. Comparing the source address fails behind NAT, and admits everyone behind a load balancer.
- **Cost.** One more TLS handshake per sibling link. Without `mesh.sibling_listen`, nodes 0 and 1 must be reachable from their
  siblings at their addresses, which the document links already assumed.
