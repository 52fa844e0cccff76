# 261: a killed `lace backup` left a file with content

- **Found by** a model that acted as a tester, by reading the code.
- **How it showed.** The partial file stayed under a random name, where neither an erasure nor the rotation of backups reached it.
- **Cause.** Only the process itself removed it.
- **Fix.** An output file has no name until it is complete. Systems without `O_TMPFILE`, such as NFS, keep the `.partial` file.
- **Test.** durable `TestFileHasNoNameWhileItIsWritten`.
- **Failed attempts.** None.
- **Cost.** One more fsync per output file.
