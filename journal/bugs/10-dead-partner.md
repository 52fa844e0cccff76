# 10 and 11: two healthy nodes wait for a dead one (fixed for planned stops; the rest has no safe fix)

- **Found by** a model that read the manual's limits, and showed these on real processes.
- **How it showed.** 10: A and B pair while C is away, B dies and C returns. 11: C dies, and A restarts within 5 s. In both, two
  healthy nodes append nothing until the dead one is started or replaced.
- **Cause.** A starting node cannot rule out its own rollback without two answers or a voucher, and a voucher binds the node that
  it vouches for.
- **Fix.** The proofs below need a node that disappears without a word. On SIGTERM, a node now asks both siblings first. If it has
  lost one, it promises to the other and waits for the voucher, which binds only itself. If the third node is back, it stays until
  it has released its partner. A stalled disk no longer causes a pairing either ([229](229-slow-disk-stays-excluded.md)).
  A planned stop also tests the siblings' disks ([286](286-restart-soon-after-disk-freezes.md)).
- **Test.** sequencer `TestPlannedRestartRightAfterASiblingsFailureNeedsNoAnswerFromIt`, `TestPlannedStopBindsNoSibling` and
  `TestPlannedStopCompletesTheReleaseOfItsPartner`. `dead_partner_blocks_two_healthy_nodes.py` and
  `restart_right_after_sibling_dies.py` in `testdata/known-issues` use SIGKILL, and are expected to fail.
- **In seeds.** In 8004345 and 8009815 (at 009f6e02), a node promises just as the faults end, because its link to the third is not back yet. The run
  kills its partner 0.2 s later, when all three report that they are ready. With the kill 1 s later both pass. `partner_dies_as_third_returns.py` is that case.
  Seed 9603405 (at bc11860d) is the same, 0.25 s after the faults. That kill is outside the [fault model](../../docs/fault-model.md#pairing), and the proof below shows that no protocol survives it.
  So a seed now requires the pairing to end within 2 s, which nothing checked before, and only then kills a partner for good. It still kills the third node at once.
- **Failed attempts.** None in code.
- **Cost.** A stop takes a round trip more, and up to 5 s beside a sibling that has just failed.

## Why the rest cannot be fixed

A process knows only its disk and its messages. Messages have no time bound, and other organizations take no part in an
acknowledgement. A rollback gives a stopped node an earlier state of its disk. Consider these properties:

- **Safety:** one rollback loses no acknowledged append.
- **Failover:** if one of three healthy nodes fails, the other two continue.
- **Restart:** if C has been absent for long, A can crash, start, and continue with B.
- **Takeover:** if C has been absent for long, B can die as C returns, and A continues with C.

**10. No protocol has Safety, Restart and Takeover.** Let C be cut off for long, and let d be A's disk at time t.

1. In run 1, A crashes at t and starts later from d. By Restart, A and B acknowledge y without hearing from C.
2. In run 2, B is cut off at t and C returns. For A and C, B has died, so by Takeover they acknowledge x. Then C is cut off
   again, A crashes and is rolled back to d, and B's link returns.

A's new process and B have the same disks and messages in both runs. So in run 2 they acknowledge y in the place of x, after one
rollback. No fact on B helps, since B's state is the same in both runs, and none on A, since the rollback removes it.

lace keeps Restart: its trigger is routine, while that of Takeover is a second dead machine, which has to be replaced anyway.
`lace override siblings` is Takeover, for an operator who can rule out run 2. A partner that stops as planned while C is still
absent could give up its voucher, but by the same runs A and B could then not both be stopped and started beside a dead C.

**11. No protocol with Safety and Failover lets A crash as C dies.** Let all three be healthy at t.

1. In run 1, C dies and A crashes at t, and A starts later from d. Suppose that A and B acknowledge y.
2. In run 2, B is cut off at t. By Failover, A and C acknowledge x. Then C dies, A is rolled back to d, and B's link returns.

Again the views are equal, and x is lost. An empty disk is the case of an empty d. So A must tell B something between C's failure
and its own, which is the promise.

`experiments/fencing-model` finds both runs 2, in the variants "a promise is dropped unasked" and "one answer suffices".

## What other assumptions would allow

| Assumption | Would fix | Why not |
|---|---|---|
| Clocks with bounded drift, so that a voucher expires | 10, after the expiry | A restart that takes longer then waits, and safety depends on clocks, which no promise does |
| A majority of peers records each release | 10 and 11, while peers are reachable | Acknowledged data would depend on other members' honesty, and a restart in a partition would wait |
| A counter that no rollback reaches, as in a TPM | 10 to 12 | Not available in containers and most VMs, and far slower than an fsync per acknowledgement |
| A copy of the acknowledged position in shared memory | 11 and 12, if only the process has ended | It needs a second place of state for the log and the graph, and a dead machine still loses it. Not tried |
