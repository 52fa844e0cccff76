# 164: slow downloads of exports blocked verdicts

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** Beside 24 slow downloads, `RecordVerdict` and `GetDecision` by the ID of an imported proposal were
  `unavailable` on a ready node.
- **Cause.** An export waits for response memory in one of four slots, and the lookup of kept terms needed the same slots.
- **Fix.** The lookup uses the slots of single records, and never waits for memory while it holds one. So large terms cannot
  exclude small ones either.
- **Test.** apiserver `TestExportsThatWaitForMemoryDoNotDelayALookupOfTerms`.
- **Failed attempts.** None.
- **Cost.** Terms whose memory is not free are read twice.
