# 136: the client reported a refusal although its earlier attempt was stored

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An append timed out at the leader, and its retry met a node that lacked the new token. `lace append` printed
  `unauthenticated`, and the record was in the chain.
- **Cause.** The client returned the last attempt's error, and forgot the earlier ones.
- **Fix.** After an attempt that may be stored, a refusal that depends on the node or the moment becomes `unavailable`. An attempt
  is certain if its connection was never made, or if the node says that it did not submit the write. Without that, a command whose
  first node is unready would never see a real refusal.
- **Test.** client `TestRefusalAfterAnUncertainAttemptIsUnavailable`; endtoend `TestUnreadyNodeSaysThatAWriteWasNotSubmitted`.
- **Failed attempts.** None.
- **Cost.** After a broken connection or a timeout, one call gets `unavailable` in place of its refusal.
