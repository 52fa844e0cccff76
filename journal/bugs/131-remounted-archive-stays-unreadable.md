# A remounted archive stayed unreadable

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A minute after the volume was back, half of the archived blocks were `unavailable`, and status showed no
  problem.
- **Cause.** A cached handle was kept after a read error, until the scrub or 64 other files evicted it.
- **Fix.** A read that fails drops its handle, and is repeated once through a new one.
- **Test.** `TestArchiveIsReadableAtOnceAfterItIsMountedAgain`.
- **Failed attempts.** None.
- **Cost.** A failing read is tried twice.
