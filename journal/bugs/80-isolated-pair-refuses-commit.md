# 80: an isolated pair refused a valid commit for good

**Found by** a model acting as tester.

**How it showed.** The payments example saw `approved` at one node, and its commit got `failed_precondition` from the other
two, which reached only each other. The payment was never booked.

**Cause.** The third node showed an approval that only it held, and the client's `Lace-Accept-Isolated` turned the pair's
stale view into a final refusal.

**Fix.** The approval is shown only once one of the pair holds it, and a refusal follows a sibling's frontier.

**Tests.** replica `TestAnyTwoNodesAnswerAndTheThirdShowsNothingNew`; apiserver `TestLookupFollowsTheSiblingsFrontier`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
