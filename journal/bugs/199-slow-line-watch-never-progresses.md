# 199: over a slow line, a watch with a backlog never delivered a block

- **Found by** a model that acted as a tester, on real processes. The fix of bug 139 had caused it.
- **How it showed.** At 400 kbit/s a full page takes over 15 s, and the client left each stream before its first page was
  complete.
- **Cause.** The timeout for missed heartbeats counted whole responses.
- **Fix.** It counts from the last byte of the stream.
- **Test.** client `TestWatchEndsItsIntervalAndThreeHeartbeatsAfterItsLastByte`.
- **Failed attempts.** None.
- **Cost.** None.
