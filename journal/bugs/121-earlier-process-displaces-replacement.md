# 121: an earlier process displaced its replacement

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node restarted while it was cut off, and was replaced. When its network returned, it took the node index
  back, and the healthy replacement raised the signing alarm.
- **Cause.** A process outbid every known incarnation for as long as its Raft had not started, however long ago the process had.
- **Fix.** It does not outbid an incarnation whose counter, a time, lies between its own and the present.
- **Test.** cluster `TestWaitingProcessOutbidsOnlyThoseThatStartedBeforeIt`.
- **Failed attempts.** None.
- **Cost.** An empty machine whose clock was behind by about the uptime of its predecessor took that for the later process, until
  the fix of [230](230-old-disk-fences-sibling.md).
