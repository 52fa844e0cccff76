# 55: a restore signed an exported block's sequence again

**Found by** a model acting as tester.

**How it showed.** A site with the member and one node of a peer lost its uplink. An export succeeded, the site failed, and the
member was restored. The peer's other two nodes confirmed the shorter chain, and the member was convicted when the third returned.

**Cause.** An export took one node's advertisement as proof, and a restore hears from two nodes. The two sets need not intersect.
The removal of a retired key rested on the same advertisement.

**Fix** (`graph/replica/own_holders.go`). A block counts once a peer's node confirms by hash that it and a sibling hold it durably,
from the cache of its own read barrier. A node asks at each heartbeat while its head is unconfirmed, and every 30 ms while an export waits.

**Rejected.** Combining the advertisements that the three own nodes receive: they precede the peers' fsyncs.

**Test.** replica `TestOwnBlockCountsAsHeldOnlyOnTwoNodesOfAPeer`.

**Cost.** One small query per peer and second while the member appends. An export of a new block takes up to two more round trips
to a peer. A node that is cut off cannot export the blocks of its last 2 s or so before the partition. `HolderQuery` gains a flag.
