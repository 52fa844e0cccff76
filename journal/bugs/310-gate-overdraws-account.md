# 310: ranges in the causal gate overdrew a small account by several bases

- **Found by** the models that develop the project, when a test of bug 232 passed without its fix.
- **How it showed.** On simulated nodes with a base of 1 MiB, a returning node charged one account with 5 MB. One forker could so
  have given an organization's three nodes more than an allowance pays for, as in bug 68.
- **Cause.** A live range is charged when it commits, and only its keys counted before. The gate holds 2 MiB of each creator, and
  tags cost 2.5 times their bytes. With the default base of 8 GiB that is negligible.
- **Fix.** The gate sums the price of each creator's pending ranges, and a range enters only while the account covers those.
- **Test.** replica `TestRangesThatWaitInTheGateCountAgainstTheAccount`.
- **Failed attempts.** None.
- **Cost.** Each live range is priced twice.
