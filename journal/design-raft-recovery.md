# Treat every start as a possible disk rollback

## Problem

Raft assumes that a disk never forgets. An acknowledged append has to survive one wiped or rolled-back disk, and a node
cannot detect a rollback from its own files. If nodes A and B acknowledged an entry, B is rolled back and A is down, then
B and C elect a leader without the entry and sign another block in its place.

## Options

Model: etcd raft v3.7.0 without snapshots, under random faults.

| Rule | Result (model) |
|---|---|
| Three simpler variants of "ask the siblings first" | Deadlocks, panics in the library, or replaced committed entries |
| The rule below | No failure in 60,000 runs |

Demoting an absent node to a learner was rejected: the membership change is itself an entry in a log that may be rolled
back.

## Decision

A starting node does not vote, acknowledge or serve until it has heard from both siblings.

1. It asks each for its term and last log position, and the leader for the position that the leader believes this node
   has. Nodes that are themselves recovering answer too. The query closes older connections.
2. It takes the highest term, incremented if it lacks the entry that the leader believes it has, and marks its vote in
   that term as spent.
3. Until its log reaches the highest reported position, it does not campaign or vote for a candidate below it.

Three restored nodes are indistinguishable from three nodes after a power loss, and three wiped nodes from a new
cluster. So bootstrap is explicit, and after two or more nodes restart, the leader assigns no sequence until half of
its peers confirm that they hold no later own block.

## Cost

A node that restarts while a sibling is down waits, although plain Raft would have a quorum. A whole cluster that
restarts during a partition accepts no appends. An operator can override both.
