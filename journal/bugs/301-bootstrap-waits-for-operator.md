# 301: a disk fault during a bootstrap made an intact node wait for an operator

- **Found by** models that ran the simulator (seeds 932057 of f733e9d, and 903821 and 920564 of 4922453).
- **How it showed.** A node asked to be emptied, and the bootstrap never ended. After `lace override siblings` and a wipe, the
  node that asked had the only copy of the records.
- **Cause.** A leader begins a history with one vote. If one of those two was rolled back, it and the third outvoted the other.
  After the override, the third log stayed in history 0, so the node with the records found no sibling that shared its history.
- **Fix.** A recovery answer says whether the log has no data and the chain is unconfirmed. Among three such logs none is
  outvoted. Beside an empty sibling, such a log in history 0 counts as empty too.
- **Test.** simulator `TestBootstrapContinuesIfOnlyItsLeaderHasTheHistory` and
  `TestOnlyDiskWithDataSurvivesAWipeAfterAnOverriddenBootstrap`.
- **Failed attempts.** Exempting only siblings in history 0 missed a bootstrap that begins a second history after a joint restart.
- **Cost.** While no log has any data, a disk of an earlier bootstrap can win, and siblings with a checkpoint then ask to be
  emptied. In a restore, whose logs have the backup's data, the same faults still need the operator: those disks equal an old disk
  beside two current ones, or beside a current and an empty one.
