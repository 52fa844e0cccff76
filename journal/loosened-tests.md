# Loosened tests

Several tests were loosened after a failing run or with a new rule. Models that had written none of them judged each change against the
test's first form. These were restored: clock steps of 300 days in both directions, every secret of a record in a backup, the
holders of a reference, the recorded traces, and restores beside a stopped or later admitted peer.

## What stays looser

| Test | First form | Now | Why |
|---|---|---|---|
| sequencer `TestForwardedAppendCostsOneSyncPerNodeAndFewFrames` | 7.5 frames per append, in one seed | 9 on average over 64 seeds and 10 in each. Without the frames of applied states, 7 on average | The [comparison before a signature](applied-state.md) adds two frames. The others average 6.64 (at most 7.71), and averaged 6.48 (at most 7.08) before it |
| simulator `TestFloodDelaysNoHonestMemberAndChargesOnlyForReferences` | No charge for references to a flood | Half a base for all honest members together, and still none for tips | A reference [is sponsored](allowances.md) by design. 14 of 16 seeds charge something, at most 0.24 of a base |
| replica `TestSiblingsTakeABacklogWhileItStillArrives` | A backlog of 10 s | 25 s | Three fetches overlap only if the first lasts. `TestBacklogEntersThroughAFollowerThatServesBothSiblings` keeps the 10 s |
| The simulator's restores | Also when only a replaced machine held the last blocks | The same, but only if two nodes of an honest peer hold all that has left the member | That skips 28 of 140 restores in 400 seeds. Accepting one node added none; `TestRestoreWaitsForTheOnlyNodeWithItsLastBlock` has that case |
| Reads at one node in the end-to-end and node tests | The first answer | Repeated after `unavailable` only, and the profiles fail over after 3 s, not 500 ms | A stall of a second rightly gives `unavailable` ([550](bugs/550-client-tests-fail-over-in-a-stall.md)). They no longer show that a ready node serves at once |
| node `TestNodeStartsAfterAnotherProgramHasTakenTheReserve` | Ready on the full disk | Ready or waiting for space, and ready once there is some | An election adds an entry that a full node cannot store. It still fails without the start reserve |
| lacebench `TestSimulatedMembersCreateAndRelay` | A valid run | The simulated members may be behind their schedule | That timed the machine. Its limits and checks are unchanged |
| The race step of CI | All seeds and offsets | `-short` | `go test ./...` keeps them all |

## Since the fourth release

A model that had written none of the changes read every test, workload and checker rule that differs from `e5fe6420`. No workload file
and no limit of a workload has changed. These were restored:

- The simulator had begun to accept a signing alarm at any restored log that is longer than the published chain, and `ErrTruncating` on any healthy disk.
  The first now needs the loss of two disks, and the second a restore that may diverge.
- Its operator had begun to run `lace recover` at any first start that asked for it, which would hide a needless wait. That now needs an earlier override.
- Messages between siblings were truncated only in version 5, which lacks four fields of version 4. Both are now.
- `TestOldDiskWithoutDataStopsNoSiblingAfterARestore` was enabled as the proof of a fix, but its seed no longer has a restore. The sequencer's
  `TestDiskWithoutDataFromBeforeARestoreStopsNoSibling` replaces it with that scenario.

| Test | First form | Now | Why |
|---|---|---|---|
| simulator `TestEmptyNodeRecoversBesideADiskFromBeforeARestore`, `TestRecordSurvivesTheLossOfTwoDisks`, `TestOnlyCompleteLogStartsBesideAPartialCopyAndAnEmptyNode`, one case each of `TestDiscardedBlocksStayWithheldBesideASecondFault` and the sequencer's `TestOverrideAtANodeThatMissedARestoreKeepsTheLaterRecords` | The organization recovers by itself | After `lace recover`; the first is now `TestOneCommandRecoversBesideAnEmptyAndAnOldDisk` | Two lost disks wait for the operator by design. The expected failures `joint_restart_beside_old_and_empty_disks.py` and `old_and_empty_disks_stop_running_node.py` were deleted for that reason, and not because the nodes continue |
| The simulator's first start | Ends without an operator | After an override of `siblings`, the simulated operator runs `lace recover` if a node asks for it, and then overrides `peers` | An override at the first start, followed by one disk fault, leaves a sole survivor. |
| The simulator's closed links | No honest node closes one for a reason of its own | `ErrAbdicated`, `ErrSkipping` and the requests for a restart pass | Each is deliberate. No check bounds the number of abdications in a seed |
| The simulator's restores | Each is from a backup | A third of those that can be are the loss of two disks | They share one fault |
| Seed 742568, `TestNodeRepairsASegmentThatArrivingBlocksPointInto` | Damages a segment | Has no such fault, and so is one more seed | A seed's course changes with the code. The replica's `TestGroupWaitsForTheIndexThatListsItsTarget` has the deferral. Seed 5002088 still has its override and rollback, but nothing asserts their order |
| simulator `TestRetiredKeyCannotSignTheNextBlock` | The thief keeps sending while the victim appends | It stops a second before | The forgery and the victim's next block are a proof (bug 46), so the test was wrong: `e5fe6420` fails 4 of 100 seeds. The assertion on exposure is unchanged |
| simulator `TestLaggingProcessFromBeforeARestoreShowsNoDiscardedBlock` and its neighbor | The process keeps no link and raises an alarm, for good | It discards its data, and counts as a node that has lost data from its resumption | It now rejoins. The checker still fails at a discarded block |
| simulator `TestOnlyLogWithRecordsOutlastsTwoFromBeforeTheFirstHistory` | Asserts that the fault precedes the first history | No such assertion | The cluster ID now precedes the first leader, so that moment no longer exists |
| sequencer `TestEveryLeaderOfAFirstStartWaitsForAllThreeLogsInTheNewHistory`, cluster `TestOnlyLogsThatLagInItsBootstrapDoNotOutvoteALog` | Rules of histories | Deleted | The rules are gone. `cluster_id_test.go` has those of the cluster ID |
| sequencer `TestSlowLeaderYieldsToTheFastestSibling` | A leader with a delay of 5 ms yields within 500 appends | After 50 to 65 s; at 15 ms as before | On VMs, most transfers under the earlier rule left a healthy machine. The test of circling leadership went from 25 changes to 8 |
| sequencer `TestRoundsGetFewerAsTheLeaderGetsBusier` | 200 rounds/s at a delay of 5 ms | 400, and 100 at 10 ms | The spacing of rounds has changed |
| apiserver `TestFrontierWatchSendsNoSharedHeadWithoutASecondHolder` | The server distrusts an advertised head | Deleted | The server now gets only heads that a sibling has pushed as durable. The replica's `TestSharedHeadsEndAtTheLastBlockThatASiblingHolds` checks those |
| decisions `TestAnsweredRecordWithoutATagIsErasableOnceClosed` | A record without terms needs no graph | An undisclosed one needs none, in `TestWorkOfAnErasureIsIndependentOfOtherMembers` | [Disclosure marks](disclosure-marks.md) decide that now |
| importer's interrupted import | Exactly one window is in flight at the failure | Between one record and one window | The import keeps one batch in flight. The repeated import is checked as before |
| `lacecheck`'s error codes | `failed_precondition` only for an own answered record | Also for a party's copy of an open proposal | A documented change of `Erase` |
| The upgrade test under load | Stops all nodes of every earlier release | Not for `e5fe6420` | `TestRollingUpgradeKeepsEveryPromise` has it, but only with `-rolling-upgrade`, which `.ci/run` passes |

### Since `390d714a`

A model that had written none of the changes read the changed fault tests and workloads. `TestSecondEntryHidesAPausedNode` had dropped two checks of the test that it
mirrors, no repair and convergence after the pause, which are back. `TestAuthenticate`, `rotateToken`, the frame counts of appends and the simulated operator's destruction of keys are as strict as before.

| Test | First form | Now | Why |
|---|---|---|---|
| `sync_bytes_per_block` in `peak-300`, `steady-165`, `return-165` and `split-165` | 64, 70, 100 and 100 | 128, 128, 164 and 164 | Two entries are the default, and took 114 instead of 60 on 495 machines. No workload keeps the earlier limits for one entry |
| simulator `TestEachBlockIsReceivedAboutOnce`; replica `TestEachBlockArrivesOncePerEntryWithoutRepairs` and `TestPausedEntryDelaysItsSiblingsLessThanARepair` | Default settings | The same limits with one entry. The default may take one copy more, which the simulator checks among 10 organizations instead of 21 | The same |
| sequencer `TestRoundsGetFewerAsTheLeaderGetsBusier` and `TestBusyFollowerHasFewRoundsInEveryRole` | 100 rounds/s at a delay of 10 ms, and 60 at 20 ms | At 40 and 80 ms | Rounds are [spaced by a quarter](append-costs.md) of the delay |
| client `TestBatchesGrowWithTheRate` | 100 batches/s at 2,000 records/s | 200 at a node that answers promptly | Its hold is half as long |
| quota's pacer test, and simulator `TestBacklogOfOldPointersIsReportedAndDelaysTipsAndReferences` | 50 old pointers per second | 160 | The [rule](archive.md) has changed, and now holds references too |
| ownchain `TestKeyFileOfALongChainTakesAtMost100BytesPerKey` | Bounds the disk space of a key | Deleted with that layout | No test bounds the size of the [runs](key-runs.md) |
| The mover's tests, and those of holds | Moves beside hanging, full and unmounted volumes, and `lace check` during a move | Deleted with the mover | Those of reads, repairs, restores and wipes remain. A node no longer refuses a first start without the volume, nor unpacks the packs on it |
| endtoend `TestExampleCommitsAnApprovalThatItsCursorHasPassed` | The example commits after a restart | Deleted | The example now settles through the inbox, and is killed in `TestTwoListsSettleWhileNodesAreKilled` |

### The benchmark's simulated members

They now publish at the rate, and relay at the tick, that the real nodes name, and their hub reports a CPU load of 0. That models a network in which
**every** member has as much spare CPU time as the few real ones. In a real mesh the slowest of all nodes sets the rate of ranges, and each relay ticks as
its own slowest node does. So it favors the product:

- Of the gain of `members-1000.json` from 412 to 190 ms, calculated, up to 200 ms come from a shorter publication interval and 7.5 ms per simulated hop from
  shorter ticks. One busy node, or one of protocol version 4, takes the first away from everyone.
- The simulated members never pay for the higher rate, since they share one store.
- A comparison with `e5fe6420` is fair only as a best case. Runs with real members only, such as `latency-20.json` and those on VMs, are unaffected.

The other changes do not favor it. Creators now add tips in every 100 ms with a block, which is more than before.
Separately, `lacebench` gives unpinned nodes `GOMAXPROCS=1` instead of 2 once they outnumber the cores, which selects the one-thread mode.

### Since `009f6e02`

A model that had written none of the changes read them. A new `sequencer/erasure_test.go` had replaced the file of that name, and so six tests of P5, which are back and pass.
`TestRateOfRangesGrowsOnlyWithTheCarriedRate` had 30 steps instead of 20 without need. `TestNoCallApprovesADuplicateAfterARestore` makes its duplicate earlier, and asserts
the same; the guard that went with its change left [a gap](bugs/1000-lost-proposal-is-committed-beside-a-duplicate.md). The tests of pointers, of the pointer checker's timer and of the field arithmetic follow their code, and are as strict.

| Test | First form | Now | Why |
|---|---|---|---|
| The reproduction of [128](bugs/128-archive-outage-blocks-decisions.md) | The archive goes away right after a segment has left | 65 s later | It runs with a window of 4 MiB. The default of 12 GiB holds far more than the minute between two saves, so no user of the mover loses that promise. The small window has an expected-failure test |
| Workloads with `batch_size` | One call and goroutine per record | One `BatchAppend` per arrival | The generator starved its own link proxy. The nodes get the same records in fewer calls, so earlier figures of those workloads do not compare |
| The benchmark's simulated members | Take a real organization's chain from its primary link at any distance | Up to a distance of 1 s | A real peer moves to a standby link when that node [tails](tailing.md) |

### Since `c74f356c`

A model that had written none of the changes read them, up to `87786bd3`. No workload, CI step or rule of `lacecheck` has changed. The tests of tags, marks, erasures, fencing, state copies, quotas and routing, and the model of votes,
follow their code and are as strict or stricter. The decision benchmark's stream no longer reports its own timeout, but the step that waits does. The deleted expected failures of 38, 128, 423 and 1015 each have a regular test.

| Test | First form | Now | Why |
|---|---|---|---|
| The simulator's lasting failure of a node | Kills any node right after the convergence | A partner only after its release, which must come within 2 s | Seed 9603405 failed, as [bug 10](bugs/10-dead-partner.md). The fault model already excluded it, and its expected failures remain |
| replica `TestChangedRateTakesEffectSoonUnderLoad` and `TestMeshPublishesAtTheLowestRateOfItsNodes` | The lowest rate holds everywhere within 750 ms | `TestSlowNodesSetTheRateOnlyBeyondAFifthOfTheNeighbors` allows 1.5 s, and fails at 700 ms | A rate is [no longer relayed](slow-minorities.md) |
| replica's `startTailing` | A node tails after 1 s of stalls | After 2 s | Tailing needs a sustained delay |
| stamps `TestOnlyANotaryThatOmitsABusyMemberTakesALongSearch` and `TestLongSearchServesTheTargetsSuccessors` | A short search completes beside a stopped notary or creator, and for the successors of a target | Only the long one must, by the index or from summaries | A short search now has a fixed bound. The comparison with the model covers forks too |
| client `TestProposalFailsIfTheNodeIgnoresItsNotaries` | The client detects ignored notaries, also of a supersession | Deleted. The end-to-end test has the refusal of a proposal only | [1091](bugs/1091-previous-release-ignores-notaries.md). `e5fe6420` refused a supersession too, in one trial |
| `TestDisasterWithTwoMillionRecordsEndsWithinAMinute` | A local window of 64 MiB | The default window, beside 20 million other blocks | The minute is unchanged. The other disaster tests keep the small window |
| `lacebench` on one machine without simulated members | Collects its garbage at 100% | At 400% | Its pauses counted as the nodes' latency. That improves `latency-20.json`, so compare only runs of one `lacebench` |

### Since `87786bd3`

A model read the changes up to `ed46e168`. It had written none of them, except the tests of bugs 1110 to 1113, which only add assertions (see the next section). No test was deleted, and no workload, CI step, limit or seed
has changed. Two checks of the simulator now accept an outcome that the manual states.

| Test | First form | Now | Why |
|---|---|---|---|
| A record that the continuous backup covers | Is available or erased after a restore | May be `lost` if its erasure was requested, the backup lacks its content, and the restore has lost that erasure | [1121](bugs/1121-check-rejects-erasure-during-backup.md). `e5fe6420` documents that too. The exception applied in that seed, and in none of 250 others. If no read has returned the record's salt, the check cannot look for the erasure's tag, and accepts `lost` without that |
| A link between honest siblings | Never closes for its version | May, if an override has ended a wait for siblings and the refused node has never been ready. The run upgrades it, and must converge | [1124](bugs/1124-check-rejects-refusal-after-overridden-bootstrap.md). A bootstrap on this release finalizes |

### Since `ed46e168`: bug 1131, and the tests of bugs 1110 to 1113

A model that had written none of these read them at `654c07b7`.

**The check of [1131](bugs/1131-check-misses-a-former-machine.md) was wrong, and its replacement is as strict.** Seed 9807477 fails with the first form, at 16.134 s.
A trace in `SelectTips` shows that the former machine of node 3/2 selected the target itself, at 15.224 s, while its own durable view and node 3/0's held the target.
Node 3/0 reached only that machine then. A node and its former machines count as one holder, and only by their durable views, so two node indexes are still required.

Both forms count holders when the pointing block is exposed, not when its pointer is selected. With `SelectTips` changed to ignore the second holder, seeds 1 to 60 pass under either form.
Replica `TestTipsHaveASecondHolderEvenAfterAnOverride` fails for that change, so the promise for tips depends on that test. A check at the selection would be stricter.

The four tests of bugs 1110 to 1113 pass, and each fails at its own assertion with the four fixes reverted together (one run each).

The overlay of [1130](bugs/1130-check-writes-beside-a-damaged-floor.md) was read too. A temporary test called `blockstore.Check` 518 times, and `Inspect` after each clean report: with a floor, a pending skip or both,
with and without the archive, and with one file deleted, zeroed, half zeroed or truncated. No call wrote, panicked or returned an error. Damage to a pinned head or to the skip file is not reported; a node recreates or ignores those.
`Inspect` applies a pending skip in memory and `Check` does not. By reading, `lace check` can therefore report that the own log lacks blocks which only the skip would add to the graph. That was not tried.

## Tests that passed without their fix

Reverting only the behavior of six fixes (23, 167, 270, 373, 382 and 405) failed their tests, except in two places, which now have
assertions: the API's call of the search for answers to a record with terms (167), and the note that `lace erase` prints (373).
Two rules of the fix of 425 had no test either, and the tests of 417 and 420 had each replaced an earlier case, which is back.

## A workload that raced its own check

`TestRunningAndSimulatedMembersDecideBesideWatchers` failed in 5 of 16 concurrent processes: a watch had not delivered a commit. In every case,
lacebench had erased a record of that decision first, after which the manual promises only a flagged erasure. lacebench now erases a decision's
record once its checked watches have the commit. The assertion is unchanged, so a watch that never delivers still fails it.
