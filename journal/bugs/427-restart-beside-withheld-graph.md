# 427: beside a resumed machine that withheld its graph, one restart left no node ready

- **Found by** a model that acted as a tester, on real processes. It is what the fix of
  [408](408-sibling-restart-releases-old-graph.md) left of that conviction.
- **How it showed.** A machine that was suspended during a restore resumed, raised the alarm and withheld its graph. A restored
  node then restarted, and waited for that graph. Appends continued, but no node served reads of the graph.
- **Cause.** The old node takes part in Raft, so the other two do not pair, and only a starting node reported a discarded graph.
- **Fix.** A running node reports it too, while it has an alarm and no sibling accepts its last own block. A sibling that starts
  then recovers from the third node alone. That is safe for the same reason as at a start: the node with the alarm has the one bad
  disk. A process from before a restore has also held every link since, so it is the second holder of nothing.
- **Test.** simulator `TestNodeRestartsBesideAResumedProcessThatWithholdsItsGraph`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** Such a node sends its siblings one more message per tick.
