# 253: SIGHUP during a node's start ended it

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A reload within about 50 ms of the start killed the process.
- **Cause.** The handler was installed after the keys were loaded.
- **Fix.** The signal is ignored until the node begins to load its files, and queued from then on.
  Most of the first 20 ms were the initialization of libraries, so a package with almost no imports now ignores the signal before
  them. On an overloaded machine, a signal after 20 ms ended 1 of 20 nodes, against 19.
- **What remains.** The loading of the program and the Go runtime's own start, a few milliseconds, precede any code of ours. Only
  the parent process can cover them, by ignoring the signal before its exec. The systemd unit restarts a node that this signal has
  ended; that was not run.
- **Test.** endtoend `TestNodeOutlivesAReloadSignalDuringItsStart`, `TestReloadSignalIsIgnoredBeforeTheLibrariesInitialize`; the known
  issue `reload_signal_at_exec_kills_node.py`.
- **Failed attempts.** None.
- **Cost.** None.
