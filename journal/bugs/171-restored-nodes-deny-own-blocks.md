# 171: restored nodes denied their own later blocks while they waited for them

**Found by** a model acting as tester.

**How it showed.** During the catch-up after a restore, `GetDecision` said `approved` for a decision that the member had committed,
and `GetBlock` denied the commit.

**Cause.** The graph withheld negative answers only until it held the own blocks of the log, which was the backup's.

**Fix.** While a restored or empty chain is unconfirmed, its end counts as unknown. The confirmation carries the leader's head, and
each node then waits until its graph holds that block.

**Test.** simulator `TestRestoredNodesDenyNoBlockUntilTheirChainIsBack`.

**Cost.** After a restore or a bootstrap, reads that need a current node are `unavailable` until the chain is confirmed.
