# A duplicate of a trade is approved after a restore

**Found by.** A model acting as tester. The floods were a known issue.

**How it showed.** A member approved a trade, lost that record in a restore whose backup had the inbox key, and then approved a
duplicate. That happened through `OpenProposal` and `RecordVerdict`, and through `SubmitTrade` if the proposer had sent 32 keys,
131,072 proposals, or two blocks with only the key marker before the search's start, or used its successor's ID.

**Cause.** Only `SubmitTrade` looked for lost approvals, and not if the duplicate was imported. It read one ID, and took an entry that a
limit had removed for one that never existed.

**Fix.** Every approval of a trade passes `CheckApprovable`. While a restore may have lost a record under a live key, it examines all IDs
of the counterparty, and refuses if a limit can have hidden one of their proposals. Derivations are limited only for a member with 32
keys, so that one condition covers both limits. A call leaves a backlog of over 32,768 entries to the background search, which
sweeps: it would otherwise overflow the table with an honest member's settled trades.

**Test.** endtoend `TestNoCallApprovesADuplicateAfterARestore`; matching `TestFloodHidesNoApprovalThatARestoreHasLost`,
`TestFalseKeyMarkersHideNoApprovalThatARestoreHasLost`, `TestSuccessorHidesNoApprovalThatARestoreHasLost`,
`TestBacklogOfSettledTradesDoesNotOverflowTheTable`.

**Failed attempts.** None. Keeping the displaced entries would leave the memory unbounded.

**Cost.** Without a restore, an approval of a trade reads the cached keys twice: 5,000 trades took 4.2 to 4.6 s on four shared cores,
and 4.2 to 4.8 s before (three alternating runs). After one, it repeats the plan's search, which was not timed. A counterparty
that rotates about 30 times within the member's two intervals is then refused until the earlier keys are erased.
