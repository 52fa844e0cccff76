# One member's endpoint updates left its peers without a ready node

**Found by** a model acting as tester, with a mock member beside real processes.

**How it showed.** At 1,000 valid updates a second, all three nodes of a peer failed `/readyz`, and 10 to 15% of reads were `unavailable`.

**Cause.** Readiness and the read barriers need a moment without a pending document, and a member can replace its own updates without end. A new document was also free of the time budget.

**Fix.** From other organizations, a node takes 16 endpoint updates or votes of a member at once. It then verifies further ones, keeps the latest, and applies those of all members
together every 2 s. Their verification is charged to the link's member. A sibling's documents are never deferred, since it may have shown them to a client.

**Test.** membership `TestFloodOfEndpointUpdatesChangesTheRosterRarelyAndItsLatestTakesEffect`.

**Cost.** The updates of a member that has just made 16 take up to 2 s per organization on their way.
