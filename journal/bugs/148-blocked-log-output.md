# 148: a blocked standard error stopped the whole organization

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** One node's standard error was a full pipe, as behind a stalled log collector. When the leader restarted, no
  node appended, and the blocked node was the only one that reported ready.
- **Cause.** The event loops log synchronously, so the next line blocked the sequencer. Bugs 147 and 114 did the rest.
- **Fix.** A line delays its caller for at most 100 ms. While the output is blocked, lines queue up to 1 MiB; later ones are
  dropped and counted in a notice. A working output still gets each line before the call returns.
- **Test.** node `TestBlockedLogOutputBlocksNoCallerAndReportsDroppedLines`. It deadlocks with the direct handler.
- **Failed attempts.** None.
- **Cost.** One goroutine per log line.
