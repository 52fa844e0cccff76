# 506: two logs without a history outvoted the only log with records

- **Found by** the models that develop the project, in simulator seed 5002088.
- **How it showed.** After `override siblings`, two nodes began the first history while the third was cut off, and acknowledged
  records. One of the two was rolled back, and all three restarted. The records were lost, although one disk had them.
- **Cause.** The other two logs held only the empty entry of the first election. That is a lower history, so they outvoted the
  third log as one that a restore had discarded. Empty logs would not have.
- **Fix.** Two logs that have neither data nor a history count as empty, and outvote nothing.
- **Test.** cluster `TestOnlyLogsWithAHistoryOrDataOutvoteALog`, and simulator
  `TestOnlyLogWithRecordsOutlastsTwoFromBeforeTheFirstHistory`. It was not run on real processes.
- **Failed attempts.** None.
- **Cost.** An old disk that returns during a bootstrap's first election wins, as it did just before that election.
