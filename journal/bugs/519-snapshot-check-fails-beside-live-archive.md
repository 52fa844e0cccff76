# 519: `lace check` failed an intact snapshot of a node that has an archive

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A copy that had passed failed a minute later, with "00000001.log does not match 00000001.index".
- **Cause.** The running node had merged that segment and replaced it in the archive, which the snapshot shares.
- **Fix.** The check already rebuilt the index in memory, after it had verified that the log is complete and continues into the next
  segment. It no longer reports that, if the archived log is merged, and the local index and
  manifest are intact and agree with each other.
- **Test.** blockstore `TestCheckAcceptsASnapshotWhoseArchivedSegmentWasMergedSince`, and the tester's script.
- **Failed attempts.** The first fix excused any other archived log. Another tester showed that it passed a corrupt index, a log
  from before its merge and a sibling's log (595).
- **Cost.** A stopped node whose index and manifest have both reverted to before a merge passes too. So does one whose archive has a
  sibling's merged log of the same blocks. Its start rebuilds them, and loses nothing.
- **What remains.** A replacement between two of the check's reads of that segment can still fail it with "has a corrupt record". The
  guide says to repeat the check. `merge_during_check_fails_snapshot.py` reproduces that, and `check_passes_siblings_merged_log.py` the
  sibling's log.
