# 443: an archive whose device had failed was not reported

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** The archive's ext4 shut down. Reads of archived blocks were `unavailable`, but `lace status` showed no
  problem, and `lace_archive_failed` stayed 0.
- **Cause.** While no segment was due, the mover only called `stat` on the directory, which the kernel answered from its cache.
- **Fix.** It then also reads a byte of the last archived log from the device.
- **Test.** blockstore `TestArchiveThatFailsReadsIsReportedWhileNothingIsDue`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** One read of the archive every 10 s, and at each heartbeat on a nearly full disk.
