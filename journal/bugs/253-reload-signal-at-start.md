# 253: SIGHUP during a node's start ended it

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A reload within about 50 ms of the start killed the process.
- **Cause.** The handler was installed after the keys were loaded.
- **Fix.** The signal is ignored until the node begins to load its files, and queued from then on.
- **Test.** endtoend `TestNodeOutlivesAReloadSignalDuringItsStart`.
- **Failed attempts.** None.
- **Cost.** None.
