# 910: a node that had caught up reopened its storage for a skip that it could no longer make

- **Found by** a model acting as reviewer, on real processes that were wiped or killed under load: 6 of 7 requested skips ended so.
- **Symptom.** A node far behind fetched its backlog and recovered. Seconds later it closed all links and opened its storage again, and logged that the graph
  cannot skip. No data was lost and no answer wrong. With a whole window to read back, the outage can come four minutes later (calculated), when a rolling restart
  has already stopped the next node.
- **Cause.** Since the fix of [840](840-skip-discards-last-copy.md), a node reads the archive back while it fetches. Only the next `Open` noticed that the fetch had passed the target.
- **Fix.** `Skip.Advance` compares the store with the target once more before it requests the skip.
- **What remains.** A fetch can still pass the target in the milliseconds between the request and the stop. The read-back of an overtaken skip runs to its end.
- **Test.** blockstore `TestSkipIsRequestedOnlyIfTheStoreIsStillBehindAfterTheReadBack` fails without the fix.
