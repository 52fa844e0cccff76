# 313: a watch at a stale node waited silently for a second holder

- **Found by** the independent check, a model's work, in one run at a load average of 390.
- **How it showed.** Hundreds of `WatchFrontier` streams with an interval of 5 s stayed silent for over 2 s beyond it, while each
  sibling was down, cut off or ahead.
- **Cause.** By reading, since the run kept no trace: a stream waited up to 3 s for a second holder, whether or not its node was
  current. The shared heads of bug 24 play no part at that interval. The load alone may have contributed.
- **Fix.** Every stream checks each 500 ms of that wait that its node is current, and otherwise ends with `unavailable`. Watches
  also share one list of the shared heads, so that their number adds no work to the replica's loop.
- **Test.** apiserver `TestWatchAtAStaleNodeWaitsForASecondHolderNoLongerThanItMayBeSilent`.
- **Failed attempts.** None.
- **Cost.** A watch or an export at a stale node ends after 0.5 s without a confirmation, not 3 s.
