# 518: no critical alert fired while hanging disks stopped all appends

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With the fsync of both followers blocked, no node was ready, and no rule fired within 80 s.
- **Cause.** `LaceQuorumLost` asks whether a node knows a leader, and heartbeats need no disk. `LaceNodeNotReady` is a warning after 5
  minutes.
- **Fix.** `LaceNoNodeReady` fires when no node has been ready for 30 s, whatever the cause.
- **Test.** packaging `TestAlertsFireOnFailuresOnly`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** One more rule, which operators must install. It also fires beside `LaceQuorumLost`, and during a long start of all three
  nodes.
