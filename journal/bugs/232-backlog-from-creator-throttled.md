# 232: a backlog from its honest creator alone arrived at the rate of its quota

- **Found by** a model that acted as a tester, on real processes. The fix of bug 67 had caused it.
- **How it showed.** A returning organization reached only the creator of a backlog of 9.6 bases. It took 55 s, against 14 s in
  the third release.
- **Cause.** A range from its own creator had no sponsor, so the witnesses' allowances did not pay, and no other peer exempted it.
- **Fix.** Such a range is sponsored again if it extends the main branch of an unbarred creator. A range with a forked end then
  moves the main branch, so the next is refused, and bug 67 cannot return. What else the creator controls, the signatures and keys
  of its ranges, is limited to half a base for all sponsors together: the part of an allowance that tips leave unused. The
  script's 10.8 bases took 19 and 23 s at load averages of 50 to 100, without a refusal; the rest is the walk by hash. One run at
  a load of 280 took 52 s, and kept no logs.
- **Test.** simulator `TestBacklogOfSeveralBasesArrivesAtOnceFromItsCreatorAlone`; ancestry
  `TestBacklogFromItsOwnCreatorIsSponsoredUpToTheAllowance` and `TestCreatorThatSplitsItsRangesCostsAllSponsorsAboutHalfABase`.
- **Second fix.** That half base was counted at each node, and anew after a restart, so a creator could still empty an honest allowance.
  It is now saved with the balances and shared between siblings: ancestry `TestCreatorThatSplitsItsRangesGainsNothingFromARestartOrASibling`.
- **Failed attempts.** Rejected by argument: sponsors without a limit, since ranges of one block cost nine times as much and would
  empty an honest allowance; and only a fixed part of each allowance, which throttles a small network. Merging the fetched ranges would remove their overhead,
  but a merged range forms cycles with the blocks that point into it, as in [bug 224](224-walk-repeats-a-cycle.md). An honest sparse chain and a split one are the same bytes.
- **Cost.** A creator can make its witnesses pay half a base, plus its rate, more than its blocks cost them. A backlog whose
  signatures exceed that still waits for the refill (`testdata/known-issues/sparse_backlog_from_creator_waits.py`). So does, as in the third release, one whose witnesses' merged ranges each need
  more than an allowance within one group: the test showed that with 8 bases of 1 MiB, and now has 8 of 3 MiB. An allowance of the default size holds thousands of groups.
