# 408: a sibling's restart made a machine from before a restore show its graph

- **Found by** a model that acted as a tester, on real processes. The fix of bugs 237 and 275 had missed it.
- **How it showed.** A suspended node resumed after a restore, raised the signing alarm and withheld its graph. When a restored
  sibling restarted, it showed the lost blocks, which convicted the member.
- **Cause.** An unconfirmed sibling accepted any block that its chain did not contradict. A starting one has applied nothing, and
  no chain contradicts a block beyond its end.
- **Fix.** A sibling that lacks the block answers only once it has caught up, and names its chain's head. The asking node accepts
  that only if its graph holds that head and it has no alarm.
- **Test.** simulator `TestLaggingProcessFromBeforeARestoreShowsNoDiscardedBlock`, which now restarts a sibling.
- **Failed attempts.** None.
- **Cost.** While the chain is unconfirmed, a new link of a node with unspread blocks can wait for an election.
