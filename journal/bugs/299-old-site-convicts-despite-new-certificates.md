# 299: new mesh certificates did not keep an old site out for good

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A suspended site resumed after its member had been restored with new certificates. The peer refused it, but
  it stayed ready and kept dialing. When the peer replaced a disk, or a member was admitted, the old site linked first and
  delivered the lost blocks.
- **Cause.** Only a node that had seen the new certificate knew of it, and it told nobody.
- **Fix.** A node that reaches a peer but has no mesh link to it asks for the last certificate that the peer has seen of it. If
  the current root key has signed a later one, the node records it durably and stops, as when a sibling reports it: it signs
  nothing and opens no link.
- **Test.** transport `TestRefusedNodeLearnsOfItsLaterCertificateFromAPeer` and
  `TestPeerCannotReportACertificateThatIsNotTheNodes`, sequencer `TestNodesThatAPeerHasShownLaterCertificatesSignNothingMore`, and
  the tester's script.
- **Failed attempts.** None. Spreading each node's generation to all members was rejected: a new node would have to refuse every
  link until it had heard of all, and the old site would still acknowledge appends.
- **Cost.** One more handshake every 3 to 4.5 s for each peer that answers but has no mesh link. Each peer's certificate is
  stored in `peer-generations`, since a restart at first made the node forget it (`TestRestartedPeerReportsALaterCertificate`).
- **What stays open.** An old site whose first contact is a node that has not yet linked to its successor still convicts
  (`old_site_reaches_new_disk_first.py` in `testdata/known-issues`). If that node is all that it reaches, both see what they see at
  the end of an ordinary partition, where P3 requires the blocks to spread. Asking the other peers first would delay every such end,
  and help only while they are reachable.
