# 423: a simulated run expects appends beyond the quota (a defect of the test, open)

- **Found by** a model that ran 2,000 new simulator seeds.
- **How it showed.** In seed 3531862, one organization's appends were refused for over 10 s after the faults had ended.
- **Cause.** The injector rotated its signing key about 90 times in 9 s, under a quota of 2 MiB. Each key costs quota, so the
  organization refused appends, as documented, and the run's check allows no time for the refill.
- **Fix.** None. The injector and the check are unchanged.
- **Test.** `go test ./internal/test/simulator -run 'TestSeeds$' -seed 3531862 -seeds 1`, for as long as the random stream stays
  the same.
- **Failed attempts.** None.
- **Cost.** None.
