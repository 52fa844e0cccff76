# 37: decision lists and watches were unavailable for minutes after a sanction or during a rebuild

- **Found by** the models that develop the project, in benchmarks.
- **How it showed.** With 100,000 decisions of one proposer, its revocation made a party's lists `unavailable` for 26 s, and a
  rebuild of `states.db` took 35 s.
- **Cause.** One step evaluated all of the member's decisions again, and calls waited for it. A rebuild decoded a page of the
  index for each tag.
- **Fix.** A step now evaluates 1,024 rows, and stores where it stopped. Until it ends, readers look up the member's answers
  themselves, a list by state also visits the member's rows in other states, and a watch does so whenever that member's standing
  or branches change. The longest gap between two lists was 0.3 s. The rebuild took 7 s, through the index query of
  [167](167-answered-append-record-erased.md). These are single runs on real processes, on a busy machine.
- **Test.** `TestListsAndWatchesAreExactAfterEachPageOfAReevaluation` fails without any one of the three rules for readers.
  `TestInterruptedReevaluationIsUndoneWithItsRevocation` now stops between two steps.
- **Failed attempts.** None. Only making the evaluation cheaper was rejected after a profile: tags, tree updates and lookups have
  similar shares, and a million rows would still take many seconds. Serving the earlier standing meanwhile would contradict
  `GetDecision`.
- **Cost.** During a reevaluation a list by state can return empty pages with `has_more`, and erasures have `may_repeat`. After a
  conviction a watch passes all of that member's decisions before later changes. A node that rebuilds its file still answers
  `unavailable`, since any page or change could be incomplete; its siblings serve.
- **Expected failure.** `list_is_unavailable_during_rebuild.py` in `testdata/known-issues`.
