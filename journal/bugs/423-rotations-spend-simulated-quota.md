# 423: a simulated run expected appends beyond the quota (a defect of the test)

- **Found by** a model that ran 2,000 new simulator seeds.
- **How it showed.** In seed 3531862, one organization's appends were refused for over 10 s after the faults had ended.
- **Cause.** The injector rotated its signing key about 90 times in 9 s, under a quota of 2 MiB. Each key costs quota, so the
  organization refused appends, as documented, and the run's check allowed no time for the refill. The run also showed [bug
  460](460-rotations-exceed-quota.md) of the product.
- **Fix.** An organization with over 32 keys under that quota gets the time in which the documented rate refills their excess, at
  most 16 s. Every other keeps its 10 s. The injector is unchanged.
- **Test.** The seed, and simulator `TestKeyRotationsWaitForTheQuotaAndAppendsResumeWithItsRefill`, which requires appends to
  resume within 1 s of the refill.
- **Failed attempts.** The fix of bug 460 alone does not pass the seed, since keys may rightly use the account up to 7/8.
- **Cost.** None.
- **Again in seed 3002840** (at 009f6e02). It rotates 54 times in 5 s, and appends resume 11.7 s after the faults, within the refill time of 15.3 s. The check
  of a lasting node failure, unlike the final one, allows no such time. It is unchanged, so such seeds still fail, about one in 10,000.
  `rotations_delay_appends.py` in `testdata/known-issues` is expected to fail.
- **And in seed 9000793.** Its organization is unconfirmed until after the faults, and then uses 1.5 MB of its 1 MiB limit within half a second, which is the price of 46 keys. The final check
  allows 0.9 s for the refill, by the keys that existed when the faults ended, and misses by about 0.3 s. That the rest were queued rotations is inferred from those sizes.
- **And in seeds 9105083 and 9108278,** which fail like 3002840, with 1.9 and 1.6 MB used. So the rate is nearer 3 in 10,000.
