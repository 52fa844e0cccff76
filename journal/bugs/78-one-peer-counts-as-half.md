# 78: one linked peer counted as half of the peers

**Found by** a model acting as tester.

**How it showed.** A node that reached only one of four peers, and no sibling, answered `pending` for a committed decision
and `not_found` for an own block, without bound. The same count refused a valid cursor.

**Cause.** The node took the median of its open links, not of the roster's peers.

**Fix.** Peers no longer stand in for siblings. The survey before the refusal of a cursor counts the roster's peers.

**Tests.** replica `TestAnyTwoNodesAnswerAndTheThirdShowsNothingNew`, `TestSurveyNeedsBothSiblingsAndThePeers`.

**Cost.** See [read-barriers.md](../read-barriers.md), also for the rejected options.
