# 246: after a failover, a first import reported its lines as present

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Both followers paused for 3 s. The import stored its 10 lines once, and printed `appended: 0, already
  present: 10`.
- **Cause.** The receipt of the client's own retry has the flag `duplicate`.
- **Fix.** A block above the chain's head at the start of the run counts as appended.
- **Test.** cli `TestRetriesOfTheClientCountAsAppended`.
- **Failed attempts.** None.
- **Cost.** One more call per import.
