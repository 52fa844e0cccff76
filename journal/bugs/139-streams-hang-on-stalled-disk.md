# 139: watches and exports hung on a node whose disk hangs

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `lace decisions watch` and `lace export` that started at such a node were silent for 60 s, although it was
  unready.
- **Cause.** The node blocked in the access log, and the client watched neither the readiness nor the heartbeats of a stream.
- **Fix.** The same as for bug 135. The client also leaves a watch that misses three heartbeats.
- **Test.** client `TestEveryMethodLeavesANodeWhoseDiskHangs`.
- **Failed attempts.** None.
- **Cost.** See bug 135.
