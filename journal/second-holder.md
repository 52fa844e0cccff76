# Peers as a reference's second holder

**Problem.** A reference waited until two nodes held its target. Siblings lag each other by seconds in a catch-up, so appends waited up to 17 s.
To limit that, the fastest node waited for its siblings, and a lagging node reported a constant delay of 1 s, which moved the leadership.

| Prototype, `return-165` on 495 one-core VMs, one run each | Longest append |
|---|---|
| Fetches end at the server's frontier | 2.9 s |
| Also one holder suffices, no waiting for siblings, no constant delay | 0.5 s |

One holder is unsafe: a dishonest creator can give a branch to one node, whose disk is then lost.

**Decision.** Most unbarred peers, asked by hash, stand in for the second node, if two of them are not the target's creator. Networks of two or three members
thus always need a sibling. Peers are asked once per tick, about references that have waited 50 ms, and only about blocks that a node holds, since a client
could otherwise send 32 bytes of its choice outside. Tips ask only siblings, because no request waits for them. The safe form's gain was not measured by itself.

**After a wipe.** The first version had no fetch of its own: the new leader publishes the range, the peers admit it, and the fetch that brings it back
requests the target by hash. That fails if no peer stores the range, as when each lacks another target. A leader whose blocks have been stuck for a second now
asks the peers for the missing targets and fetches them by hash. The first test of this used a revoked creator, and passed without the fetch: ordinary sync
carries a revoked member's blocks as far as most peers hold them. Only a fork is never carried.

**A wait per record.** `BatchAppend` promises order, so its later records must wait. The damage came from the Go client, which merges independent calls into one batch.
It now marks single records with references as independent, and the node proposes and answers each by itself. One message per call would have needed no
new field, but Connect flushes each message, which costs a packet and a wake-up. At 1,500 appends/s, 30% of them with a reference to a block under a second old,
the acknowledgement p99 was 19, 20 and 22 ms against 21, 39 and 37, at the same CPU time (side by side on a contended VM).

**The longest appends on 495 VMs** still took 3.1 s in `split-165`. In two of the three organizations examined they ended when the node that fetched the backlog, having finished, took 1,000 to 3,000 blocks from a sibling.
That sibling had suspended its subscriptions last, and so held some blocks alone; most peers were catching up too. The backlog's fetch counted as covering them, but brings them last.
A sibling's small lead is now fetched at once: 80 ms against 3.3 s in the test, not yet measured on VMs. In the third organization, two nodes stayed over 200,000 blocks behind the other for 5 s.

**What stays.** A leader whose blocks do not pass its own gate for 4.2 s still yields, unless it is catching up. `lagging-leader.json` passes without either rule (one run each),
but only the first replaces a leader whose replica is stuck, and only the second keeps a long catch-up from moving the leadership.
