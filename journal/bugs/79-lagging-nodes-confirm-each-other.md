# 79: two lagging nodes confirmed each other

**Found by** a model acting as tester.

**How it showed.** Two nodes lagged the third equally. For about 2 s at a time they were ready, and denied blocks that it had
exposed up to 36 s earlier.

**Cause.** The lag counted only while a probe's answer was unreached. When that probe closed, the equally stale sibling made
the node current.

**Fix.** The third node shows nothing that both lack. For readiness and silent watches, a probe that closes late keeps the
node stale until one closes in time.

**Tests.** replica `TestTwoLaggingNodesDoNotMakeEachOtherCurrent`, `TestBlockIsShownOnlyAfterASiblingsFsync`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
