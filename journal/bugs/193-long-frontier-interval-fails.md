# 193: `FollowFrontier` with a long interval ended on a healthy cluster

- **Found by** a model that acted as a tester, on real processes. The fixes of bugs 139 and 140 had caused it.
- **How it showed.** With an `interval` of 30 s, the watch ended with `unavailable` after 47 s.
- **Cause.** A node sends no heartbeat within the interval, so the client left each stream after 15 s. None had a second response,
  so the failures added up.
- **Fix.** The client adds the interval to the silence that it allows, and a stream that outlasts a heartbeat interval ends a
  series of failures.
- **Test.** client `TestWatchEndsItsIntervalAndThreeHeartbeatsAfterItsLastByte`.
- **Failed attempts.** None.
- **Cost.** None.
