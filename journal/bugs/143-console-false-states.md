# 143: the console showed stale, incomplete or misleading states

- **Found by** a model that acted as a tester, in Chromium.
- **How it showed.** A stalled sibling read "Lag 0". A decision was up to 11 s old without saying so. A failed lookup kept its
  error. A filter that was changed in an outage omitted the newest decisions. The list downloaded the terms of each proposal
  without a rule. Outages, activity and disputed approvals were described wrongly, and an unanswered proposal had no Decision row.
- **Cause.** Labels claimed more than the status says. The cursors changed only with a successful response, and only a shown block
  was refreshed.
- **Fix.** The column is `Ahead`, an outage is "seen down since", and Peers has the node index. Decisions carry their time,
  lookups repeat, and the cursors change with the request. The list no longer completes the answers, and says where they are.
- **Test.** console `TestFilterChangedDuringAnOutageStartsAtTheNewestDecision`, `TestFailedLookupIsRepeated` and
  `TestStalledNodeShowsItsReasonsAndNoExactLag`.
- **Failed attempts.** `ListVerdicts` would save the download, but also reads the terms and logs that.
- **Cost.** Other members' answers to a proposal without a rule take a click.
