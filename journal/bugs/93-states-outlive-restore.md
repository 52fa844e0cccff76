# 93 and 95: the stored decision states outlived a restore

- **Found by** three models acting as testers.
- **Symptom.** After `lace bootstrap` beside an old `api/`, a commit arrived twice without `may_repeat`, and a decision was listed
  twice (93). An erasure that a restore repeated reached no watch. After volume snapshots the erased decision was listed
  again, and its salt stayed in `states.db` (95).
- **Cause.** The file was accepted if the chain held its last block. But a restore keeps the blocks' IDs, and changes which
  records exist. Erasures were read only from the erasing block, and an adopted block names no records.
- **Fix.** A start compares the file with the chain from the file's last kept record on, in both directions: a record that is now
  lost, and one that a newer backup has brought back. An adopted erasure that is newer than the file discards it too. The changes
  of an erasure now also follow from the erased records, which name their erasing block.
- **Tests.** `TestStatesThatOutliveARestoreAreRebuilt`, `TestErasureThatARestoreRepeatsReachesListsAndWatches`.
- **Rejected.** An index from the adopted block to its records: chains that are already restored would lack it. Sweeping the rows
  instead of a rebuild misses the erased records that keep no decision.
- **Cost.** A rebuild after such a restore. Each start reads the slots of the lost decisions that follow the last kept one.
