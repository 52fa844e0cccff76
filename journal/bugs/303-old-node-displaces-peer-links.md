# 303: a replaced node 2 displaces its successor at the peers (open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A replaced machine of index 2 kept running with a current mesh certificate. It and its successor took each
  other's peer links about once a second, and no sibling logged it. Blocks still reached the successor through its siblings.
- **Cause.** Only the lower index dials a sibling, and the old machine no longer has the address. So it never hears of its
  successor, and keeps dialing the peers.
- **Fix.** Not attempted. Node 2 could dial its siblings after some time without them, which needs a rule for simultaneous dials
  in the transport. A new mesh certificate for the successor makes the peers refuse the old machine.
- **Test.** `testdata/known-issues/old_node_displaces_peer_links.py`, expected to fail.
- **Failed attempts.** None.
- **Cost.** None.
