# 270: a period's export omitted lost records behind a clock that was ahead

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The last record before a backup was dated after the period, by a clock 15 s ahead. A restore lost five later
  records of the period. The export ended at that record, and verified with `lost: 0` and no note.
- **Cause.** A lost record has no time. Only its neighbors date it, and one of them was wrong.
- **Fix.** The restored disks are the same if that clock was right, so no export can count those records. It now says that it
  cannot: the outer bundles of a period list the nearest lost block on each side, and both verifiers give the note `lost_outside`.
  Earlier verifiers accept these bundles, without the note.
- **Test.** endtoend `TestPeriodNamesTheLostRecordsBeyondItsAdjacentRecords`, ownchain
  `TestLostBlocksAreFoundAroundAnIntervalAcrossACheckpoint`.
- **Failed attempts.** On paper: extending the export to every lost block would open the metadata of all records in between (bug
  96). Extending it by a margin fails for a larger error.
- **Cost.** After a restore that has lost records, nearly every period has the note, with exit status 0, and its export reads two
  more ranges. The own chain's checkpoint keeps the runs of lost blocks, so its indexes are rebuilt once.
