# 460: key rotations exceeded the storage quota, so peers deferred an honest chain

- **Found by** the models that develop the project, in the simulator's seed of [bug 423](423-rotations-spend-simulated-quota.md).
- **How it showed.** 90 rotations in 9 s cost 2.9 MB of a base of 2 MiB. All were acknowledged, and the peers deferred the last
  until their accounts had refilled. With the default quota that takes thousands of rotations within hours.
- **Cause.** Appends and erasures were checked against the own account, but a rotation was not.
- **Fix.** A rotation takes its key's price from the same reserve as an erasure, and is `resource_exhausted` beyond it. So it
  still works while appends are refused.
- **Test.** simulator `TestKeyRotationsWaitForTheQuotaAndDelayNoAppend`.
- **Failed attempts.** None.
- **Cost.** After erasures have used that reserve, a rotation waits for the refill of three keys: 12 s with the default quota.
