# 507: an old disk without data can stop one sibling (open)

- **Found by** the models that develop the project, in simulator seed 5002870.
- **How it showed.** All three disks were emptied before the first append. Later one of the earlier disks returned, a second node
  restarted, and the old disk's node won the election. The third node raised the signing alarm. No log had any data, so nothing
  was lost.
- **Cause.** Among three logs without data any may win, since the voter of a bootstrap's history can have been rolled back. The
  running node had committed empty entries that the winner lacks.
- **Fix.** None. The alarm names the remedy, and the other two nodes keep their quorum.
- **Test.** `old_disk_without_data_stops_sibling.py` in `testdata/known-issues`, expected to fail.
- **Failed attempts.** Letting a confirmed sibling outvote the old disk changed nothing: two restarts withdraw the confirmation.
- **Cost.** None.
