# 270: a period's export omits lost records behind a clock that is ahead (open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The last record before a backup was dated after the period, by a clock 15 s ahead. A restore lost five later
  records of the period. The export ended at that record, and verified with `lost: 0`.
- **Cause.** A lost record has no time. Only its neighbors date it, and one of them was wrong.
- **Fix.** None. The restored disks are the same if that clock was right and the five records followed the period: headers have no
  time, and the blocks are stored anew.
- **Test.** The tester's script, which patches the clock of its child process and is therefore not in the project.
- **Failed attempts.** On paper: including every lost block after a period's start would mark all earlier periods after any
  restore. Extending the export by a margin opens the metadata of records outside the period (bug 96), and fails for a larger
  error.
- **Cost.** None.
