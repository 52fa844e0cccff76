# 1050: a decision stream omitted a verdict among a counterparty's first blocks

- **Found by** CI: `TestDecisionsKeepTheirStatesWhileNodesFail` timed out once in five runs. With ten copies on four cores, 2 of 133 runs failed, each on one of the first three decisions.
- **Symptom.** No change reported an approval, so the proposer waited for ever, or got a commit whose `previous_state` it had never seen. Lists were right.
- **Cause.** A step takes the heads, then the matches of the awaited tags, and then reads the new own records. For each member of a new record it added the current head, if the position had none.
  That is right for a new counterparty, whose rows are all looked up afterwards. But a counterparty of earlier rows also has no head until its first block. If that arrived in between, the position
  included a verdict whose match came a step later, and a stream passed it. No release has the bug: it came with the cursors that name only counterparties.
- **Wrong guess.** That a failover stalled the stream. No fault is needed. The test named the stream only because its goroutine was the first to see the timeout; it now reports the decision that waits.
- **Fix.** Only a member that was not followed at the step's start gets a late head. It becomes a counterparty once the step has succeeded.
- **Test.** decisions `TestStreamDeliversAFirstBlockThatArrivesWhileAStepReadsRecords`, which fails without the fix, and `TestStreamFollowsACounterpartyWhoseFirstStepHasFailed` for its second half.
  With 60 ms of sleep in that window, the end-to-end test lost a verdict in 1 of 28 runs before, and in none of 123 after. Without the sleep, and with [bug 1051](1051-starting-node-hides-refusals.md) fixed,
  119 runs passed, and 33 under the race detector. 313 with random seeds had no wrong or missing answer.
- **Cost.** None.
