# 507: an old disk without data stopped one sibling

- **Found by** the models that develop the project, in simulator seed 5002870.
- **How it showed.** All three disks were emptied before the first append. Later one of the earlier disks returned, a second node
  restarted, and the old disk's node won the election. The third node raised the signing alarm. No log had any data, so nothing
  was lost.
- **Cause.** Among three logs without data any could win, since the voter of a bootstrap's history can have been rolled back. The
  running node had committed empty entries that the winner lacked.
- **Fix.** That exception now needs a log of the same bootstrap, which the first term identifies, as for
  [506](506-fresh-logs-outvote-the-only-data.md). A disk of another bootstrap is outvoted, and its own node asks to be emptied.
- **Test.** sequencer `TestDiskWithoutDataFromAnEarlierBootstrapStopsNoSibling`. The seed takes another course since
  [509](509-restore-reuses-old-history.md).
- **Failed attempts.** Letting a confirmed sibling outvote the old disk changed nothing: two restarts withdraw the confirmation.
- **Cost.** None.
- **What remains.** The same after a restore of a log without data, whose first term the old disk shares. Seed 7101126 shows it, and
  `old_disk_without_data_stops_sibling.py` in `testdata/known-issues` is expected to fail.
- **Closed** by the [cluster ID](../cluster-id.md), which replaced the rules above.
