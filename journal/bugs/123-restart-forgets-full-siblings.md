# Restarted nodes forgot that the disks were full

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After a rolling restart on three full disks, 1,100 appends were accepted, until no node could open its data
  directory.
- **Cause.** A starting node dropped its siblings' reports and sent none, since it took no part in Raft yet, and each new link
  reset the sibling to "has space".
- **Fix.** A node takes a report at any time, sends its own when Raft starts and on each link, and keeps a sibling's last one
  across links. The leader also checks forwarded records.
- **Test.** `TestRestartedNodesStillRefuseAppendsOnFullDisks`.
- **Failed attempts.** None.
- **Cost.** One message per link.
