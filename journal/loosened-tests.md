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
| The simulator's wait for clients | 10 s | Up to 16 s more for an organization with over 32 keys under the small quota | The manual lets keys stop appends until the refill ([423](bugs/423-rotations-spend-simulated-quota.md)) |
| Reads at one node in the end-to-end and node tests | The first answer | Repeated after `unavailable` only, and the profiles fail over after 3 s, not 500 ms | A stall of a second rightly gives `unavailable` ([550](bugs/550-client-tests-fail-over-in-a-stall.md)). They no longer show that a ready node serves at once |
| node `TestNodeStartsAfterAnotherProgramHasTakenTheReserve` | Ready on the full disk | Ready or waiting for space, and ready once there is some | An election adds an entry that a full node cannot store. It still fails without the start reserve |
| lacebench `TestSimulatedMembersCreateAndRelay` | A valid run | The simulated members may be behind their schedule | That timed the machine. Its limits and checks are unchanged |
| The race step of CI | All seeds and offsets | `-short` | `go test ./...` keeps them all |

## Tests that passed without their fix

Reverting only the behavior of six fixes (23, 167, 270, 373, 382 and 405) failed their tests, except in two places, which now have
assertions: the API's call of the search for answers to a record with terms (167), and the note that `lace erase` prints (373).
Two rules of the fix of 425 had no test either, and the tests of 417 and 420 had each replaced an earlier case, which is back.
