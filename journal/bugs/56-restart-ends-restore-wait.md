# 56: a restart ended the wait for all peers after a bootstrap

**Found by** a model acting as tester.

**How it showed.** Bootstrapped nodes adopted a lagging peer's blocks, and waited for the peer with the last block. After a
restart they were ready, signed that sequence again, and the member was convicted.

**Cause.** A detected or inherited restore lived only in memory. After the adoption the log equals the graph, so the next
process saw an ordinary restart.

**Fix.** Each node writes `RESTORED` durably when it learns of a restore, before it votes or adopts. The sequencer sets
and clears the marks on its own loop, so the two cannot race. `BOOTSTRAP` is now synced too.

The other state in memory errs on the safe side when it is lost: overrides, exclusions of peers and the confirmation itself.
The signing alarm did not, which is bug 58.

**Test.** sequencer `TestRestartKeepsTheWaitOfADetectedRestore`.

**Cost.** A few fsyncs on the sequencer's loop per restore. A restart before all three nodes are ready repeats the wait.
