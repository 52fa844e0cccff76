# 427: beside a resumed machine that withholds its graph, one restart leaves no node ready (open)

- **Found by** a model that acted as a tester, on real processes. It is what the fix of
  [408](408-sibling-restart-releases-old-graph.md) leaves of that conviction.
- **How it showed.** A machine that was suspended during a restore resumed, raised the alarm and withheld its graph. A restored
  node then restarted, and waited for that graph. Appends continued, but no node served reads of the graph.
- **Cause.** The old node takes part in Raft, so the other two do not pair, and only a starting node reports a discarded graph.
- **Fix.** Only the alarm's advice to empty that data directory, which it lacked. A running node could report its graph as
  discarded too, but its siblings would then recover from one graph, which needs its own argument for safety.
- **Test.** simulator `TestAlarmOfAResumedProcessNamesTheRemedy`. `restart_beside_withheld_graph_stops_reads.py` in
  `testdata/known-issues` is expected to fail.
- **Failed attempts.** None.
- **Cost.** None.
