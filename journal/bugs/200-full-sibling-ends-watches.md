# 200: beside a dead node and a full disk, no node served old blocks or decisions

**Found by** a model acting as tester.

**How it showed.** One node was dead, and one of the pair had a full disk. After any other member's append, `WatchDecisions`
was `unavailable` at both, and the ready node listed no block at all.

**Cause.** A regression of the read barriers. A page failed as a whole if its last block had no second holder, and a decision
watch waited for the whole frontier.

**Fix.** A page ends before the first such block. A decision watch needs a second holder for the verdicts that it shows; for
its cursor it waits 1 s, and then continues if a sibling answers. `from_now` follows the filter.

**Tests.** apiserver `TestUnconfirmedBlockHoldsBackOnlyWhatFollowsIt`.

**Cost.** In that state a page is read twice, and each response of a decision watch takes 1 s. If the node with space then
loses its disk, such a cursor is `unavailable` until the peers return its blocks.
