# 94, 30 and 99: a watch took a passed sequence for a delivered change

- **Found by** models acting as testers (94, 99), and the models that develop the project (30, as a limit).
- **Symptom.** After an older and then a newer backup, or after an erasure, a restore and an import, the list said `committed`
  and the watch never did (94). A slow reader missed a commit that preceded an erasure, and could not tell (30). A reader
  that was over 131,072 decisions behind got every earlier erasure again (99).
- **Cause.** "The cursor has passed the record's sequence" stood for "the stream has followed the decision". That is false for a
  record that was lost or erased when the cursor passed it. Erasures were not compared with the cursor at all.
- **Fix.** One rule: a stream omits only what its cursor proves to be delivered, and otherwise sends the current state with
  `may_repeat`. The cursor holds the intervals of the lost records instead of their count, so a record that returns is treated
  like an import. It also holds two bounds on the erasures that it has passed. For an erased decision the current state is its
  erasure, which has the flag unless the node can prove that the final state was delivered.
- **Tests.** `TestWatchEndsInTheListedStatesAfterAnyRestores` restores random backups beside a prompt and a slow reader.
  `TestCommitReachesTheWatchAfterItsRecordReturns`, `TestErasureIsFlaggedIfTheWatchMayHaveMissedAChange`,
  `TestWatchThatVisitsAllRowsRepeatsNoErasure`, `TestCursorOfFormat3Resumes`.
- **Failed attempt.** The first version kept the progress at every restore, and continued from the newest that it could prove. It
  passed the scripts and 30 seeds, and failed about 2% of 1,500: a repetition that a further restore interrupted left the reader at
  an earlier state. Sending the whole decision again is simpler, and needs only the last restore.
- **Rejected.** A tombstone per erased decision would be exact, but keeps a trace of its verdicts.
- **Cost.** Cursors have a new format, and earlier ones are converted. A flag can be needless: it covers all unread erasures if one
  is in doubt, and all of them after a rebuild. A cursor of an earlier release that meets a restore gets flags instead of an exact continuation.
- **The rest of 30** has [its own fix](30-erasures-without-a-name.md).
