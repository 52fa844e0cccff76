# 592: an unhedged wait failed during a rolling restart

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With `DisableHedging`, a `GetBlock` with a wait of 70 s ended after 38 s as `unavailable` when the nodes
  restarted 18 s apart, although two always served.
- **Cause.** Only an attempt of over 30 s counted as served, so three restarts looked like one outage.
- **Fix.** An attempt of over 5 s does, as for a watch.
- **Test.** client `TestWaitThatANodeHasServedOutlastsTheRetryTimeout`.
- **Failed attempts.** None.
- **Cost.** If every attempt takes over 5 s to fail, the call continues until its wait ends, beyond `RetryTimeout`.
