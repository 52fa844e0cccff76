# 477: lost+found stopped the eviction before lace check

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 471.
- **How it showed.** The data directory was the root of an ext4 volume, and the check ran as the service's user. It passed a
  record that was zeroed on the device.
- **Cause.** The eviction ended at its first error, here the permissions of `lost+found`, before it reached `own`.
- **Fix.** It continues after an error.
- **Test.** pagecache `TestEvictFilesContinuesAfterAnUnreadableDirectory`, and the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
