# 579: the repair of a lost archive filled the local disks

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An archive lost 11 segments per node, and its new volume wrote 5 MB/s. Each node spent its reserve and failed
  its store about 20 times. For 150 s, no node appended or read content.
- **Cause.** A repair writes its segment to the local disk, and started whatever the free space and however far the archive was
  behind.
- **Fix.** On a nearly full disk, the repair of a segment without a local log waits until the earlier segments have moved.
- **Test.** replica `TestRepairOfALostArchiveWaitsForItWhileTheDiskIsNearlyFull`.
- **Failed attempts.** None.
- **Cost.** Such a repair goes at the archive's pace, and waits while the archive fails.
