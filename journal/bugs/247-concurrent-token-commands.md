# 247: concurrent `lace token` commands undid a revocation

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** `revoke` and `create` ran at once on one file. Both exited with 0, and in half of the runs the revoked token
  stayed.
- **Cause.** Each loaded, edited and replaced the file without a lock.
- **Fix.** They lock a file beside it, which exists only meanwhile.
- **Test.** cli `TestConcurrentTokenCommandsAllTakeEffect`.
- **Failed attempts.** None.
- **Cost.** None.
