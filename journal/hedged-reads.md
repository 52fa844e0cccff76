# The client follows a watch on all three nodes

A client read from one node, and left it only after 500 ms of silence. So every shorter stall of that node reached the
application, although two siblings had the blocks.

## Options

| Option | Outcome |
|---|---|
| A shorter failover timeout | Rejected: it already cut connections at a round trip of 320 ms |
| One full stream, with `WatchFrontier` on the others to notice lag, and a switch by cursor | Rejected by argument: each switch costs a threshold and a round trip, and the new node must first hold every head of the cursor |
| Three streams, with the client computing the union of their frontiers | Rejected: two nodes can hold different branches of a fork that neither has noticed. The higher head would hide the other, and a resume would repeat it |
| **Three streams, deduplicated by block ID; the cursors are joined as text, and the node computes the union** | Chosen. The cursor stays opaque, and only a node can tell ancestors from forks |

A backlog is read from one node. A unary read goes to the others after 10 ms without any data on the connection. That alone still fetched
a page three times at 1 Mbit/s (6.6 s for 1,000 blocks), so a handshake and a page now get more time. `not_found` needs all reachable nodes, because the watch can deliver a block
that the preferred node lacks for a few more milliseconds.

That left other reads behind the watch: a list, or `GetContent` of another member's block, could go to a node that lacked a block just yielded.
The watch's cursor does not fit into a header in a large network, and asking all nodes for the end of a list waits for the slowest. Now the client notes
which streams lag, and first lists one block from the watch's cursor at such a node, which the node answers only once it has caught up.

## Measurement

[experiments/hedged-reads](experiments/hedged-reads/main.go): two organizations on one shared, busy machine, 200 appends/s,
and each node of the reading organization stopped in turn for 0.5 s, every 3 s. Three alternating runs of 18 s. Times are from the
receipt at the creator to the watch, in ms. No block was repeated or missed. `GetBlock` with a wait was within 15 ms of the watch.

| | One node | Hedged |
|---|---|---|
| p90 | 75, 133, 173 | 30, 30, 28 |
| p99 | 479, 504, 501 | 40, 353, 174 |
| p99 while a node without the primary link is stopped | 491 to 526 | 33 to 35 |
| p99 while the node with the primary link is stopped | 502, 511, 520 | 64, 516, 291 |
| CPU of the three nodes together, in cores | 0.36, 0.28, 0.26 | 0.43, 0.36, 0.38 |
| CPU of the measuring program, which also appends | 0.29, 0.20, 0.25 | 0.33, 0.30, 0.32 |

Hedging cannot help while the stopped node is the organization's only entry: until the mesh fails over, no node has the block.
The nodes' extra CPU time is for two more streams and for 100 more waiting calls per second.

## Liveness

HTTP/2's ping timeout closed a connection whose ping was answered late, even while data arrived. The client now times the
socket's reads instead. An upload gets no data back but window updates, which the server sends per frame, so its frames went from
256 KiB (2 s at 1 Mbit/s) to 16 KiB.

A proxy answers pings itself, so a paused node behind one hung calls for over 40 s. While calls get no response, the client now sends a health
check, and a second one on a new connection, since the first can queue behind an upload. Replacing the pings by health checks would not do: a proxy
also sends window updates. A call that is overdue at a node that is not ready moves to one that is. With the mesh links of the client's node cut,
`lace append` took 1.3 s if the node could not receive, and 2.7 to 2.9 s if it could not send (one run each as leader and follower, on a busy machine).

A node that cannot send still receives heartbeats, so it held its requests until the link's timeout of 3 s. The leader now tells a sibling that it has not
heard for 1.35 s. Counting that only while it led was too slow for a cut leader, so the count includes the time for which that sibling was the leader.

| `lace append` at a node that cannot send, three runs each | Before | After |
|---|---|---|
| Leader | 2.95, 2.95, 2.96 s | 1.32, 1.23, 1.28 s |
| Follower | 2.77, 2.95, 3.16 s | 1.34, 1.33, 1.33 s |
