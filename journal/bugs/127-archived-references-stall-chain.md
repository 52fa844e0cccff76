# With the archive down, eight archived references stalled a chain for minutes

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** No node exposed the referring block, or any later one of its creator, within 120 s. One reference took 6.4 s.
- **Cause.** Each target walked from the end of its creator's span, 32 MiB in 250 round trips. One unanswered request dropped a
  walk with all its progress, and turned every other walk to a sibling whose archive was down too.
- **Fix.** A walk leaves a proven block every 32 KiB, and a later one starts from the nearest. A creator has one walk at a time.
  Each walk has its own neighbor, keeps its gap when it turns to the next, and takes late replies. A reply on an idle link is four
  times as large.
- **Test.** `TestReferencesIntoOneArchivedSpanCostAboutOneWalk`.
- **Failed attempts.** A single signed range would prove only that the creator signed the block, not that it is on the stored
  branch.
- **Cost.** Up to 0.8 MiB of memory. The first reference into a span still fetches the span from there on, at most 32 MiB in 64
  round trips.
