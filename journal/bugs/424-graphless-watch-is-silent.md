# 424: a watch took the empty graph of a barred member for complete

- **Found by** a model that acted as a tester, on real processes. It was a gap in the fix of 405.
- **How it showed.** After that restore, `WatchBlocks` sent no block, and a heartbeat without `has_more`.
- **Cause.** Only the barrier checked for the missing graph, and a watch from the start uses none.
- **Fix.** The check of a node's freshness does too.
- **Test.** endtoend `TestBarredMemberThatIsRestoredWithoutItsGraphReportsNoState`; the tester's script.
- **Failed attempts.** None.
- **Cost.** None.
