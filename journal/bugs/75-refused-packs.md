# Refused packs blocked the loop ever longer

**Found by** a model acting as tester, with a mock member beside real processes.

**How it showed.** Each fetch was answered with unsigned ranges of 38,000 new invented creators. After 12 packs, honest blocks took over 10 s.

**Cause.** The list of a source's refused creators was searched linearly, and only a completed fetch cleared it.

**Fix.** From 64 entries on, the list takes only members of the roster. The time of a refused pack is charged to its source.

**Test.** replica `TestRefusedPackAddsFewInventedCreatorsToTheNextRequest`.

**Cost.** None for a source that knows at most 64 members more than this node.
