# 253: SIGHUP during a node's start ended it

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A reload within about 50 ms of the start killed the process.
- **Cause.** The handler was installed after the keys were loaded.
- **Fix.** The signal is ignored until the node begins to load its files, and queued from then on.
  The Go runtime's start, about 20 ms, precedes any code of ours, so the tester's script, which signals after 5 ms, still fails. The
  systemd unit now restarts a node that this signal has ended; that was not run.
- **Test.** endtoend `TestNodeOutlivesAReloadSignalDuringItsStart`.
- **Failed attempts.** None.
- **Cost.** None.
