# 84: without hedging, a read denied the block that the client's watch had yielded

**Found by** a model acting as tester.

**How it showed.** With `DisableHedging`, 4 to 9% of the reads of a watched block were `not_found`.

**Cause.** The watch stayed on a follower while reads moved to the leader. Only a hedged watch recorded which nodes lagged.

**Fix.** The nodes now give that guarantee to every client, so the client's record of lags is deleted. The first `not_found`
ends a hedged read.

**Tests.** endtoend `TestReadAtASiblingIncludesTheBlocksOfAWatch`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
