# 553: a stall of the machine failed the tests of lacebench

- **Found by** the models that develop the project, with pauses of each test's process tree of 1 to 2 s, and under heavy load.
- **How it showed.** An equivocation was never applied, a flooder was convicted, a node had no measurement, a planted bug in the fsync
  went unnoticed, and a run was invalid because the simulated members were over 1 s behind their schedule.
- **Cause.** A dishonest node silently omitted an attack if it woke after the attack's end. A stall used up the time for handing over
  the chain before a flood, and the time without fsyncs before a power loss. A reading of the counters failed if a fault ended the
  process meanwhile. `TestSimulatedMembersCreateAndRelay` timed the machine.
- **Fix.** Only a process that starts after an attack's end omits it. Both waits count a stall as one step of ten. A process that
  a fault has ended needs no reading. That test requires every limit and check as before, but accepts this one reason for an invalid run.
- **Test.** The same tests under the same pauses.
- **Failed attempts.** None.
- **Cost.** None. Nothing in `lace` changes.
