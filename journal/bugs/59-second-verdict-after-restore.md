# 59: after a restore, a lagging node gave a receipt for the opposite verdict

**Found by** two models acting as testers.

**How it showed.** A proposal was committed after the backup. After the restore, a follower whose graph lagged signed a
receipt for its cancellation.

**Cause.** An adopted block has no idempotency key, so a verdict's finality rested on the node's graph. The follower was
confirmed before its graph held the adopted blocks.

**Fix.** `RecordVerdict` asks the sequencer, behind a Raft barrier, for the last adopted sequence, and answers `unavailable`
unless the graph reaches it within a second. A process that opens a checkpoint takes its head as the bound, so no file
changes. The current head would make every verdict wait for a publication.

**Tests.** apiserver `TestVerdictStaysFinalAtANodeWhoseGraphLacksTheAdoptedBlock`; sequencer
`TestEveryNodeKnowsTheAdoptedSequenceAcrossRestarts`.

**Cost.** One more round trip to a sibling per verdict.
