# 159: `Client.Watch` crashed an application whose context had a `CallInfo`

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `fatal error: concurrent map writes`, within ten watches.
- **Cause.** A hedged watch opened three streams at once with the caller's one `CallInfo`.
- **Fix.** Each stream has its own, with a copy of the caller's request headers.
- **Test.** client `TestWatchSharesNoCallInfoAmongItsStreams`.
- **Failed attempts.** None.
- **Cost.** The caller's `CallInfo` no longer receives a watch's response headers.
