# 591: the manual called reads safe after an override at an intact node

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node was down while its siblings exposed a block. It started alone, got `override siblings`, and answered
  `not_found` for that block. The manual listed that risk only for a wiped or rolled-back disk.
- **Cause.** The text was wrong. The override lets a node answer without a sibling, and a node cannot know what it has missed.
- **Fix.** The manual and the command's warning name the risk for any disk. They also name corruption, since a corrupt end of the log
  is cut off like a rollback.
- **Test.** None, since only text has changed.
- **Failed attempts.** None.
- **Cost.** None.
