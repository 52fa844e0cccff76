# When a node may say that something is absent

[read-barriers.md](read-barriers.md) replaces this rule for all but readiness and silent watches.

## Problem

A node that was cut off from its siblings, or whose graph fsync blocked, answered `not_found` for acknowledged blocks, and a wiped node said
that no member was convicted. Each call had its own idea of readiness, and none looked at time.

## Options

| Evidence that the node is current | Why not |
|---|---|
| A link to a sibling is open | The link's keepalives continue while the loop or the disk is blocked |
| An advertisement arrived within 3 s and its frontier is reached | A process that resumes after a pause, or a slow link, delivers old advertisements now |
| Ask a sibling for each negative answer | A round trip per call, and a silent watch has no call |
| **A probe, answered after a current advertisement; the age counts from the probe** | Two tiny messages per second between idle siblings |

One probe per link is open until the node has exposed the frontier that answers it. So every cause of delay shows in one number, and
`CheckCurrent` reads it without the loop.

Any sibling's fresh report suffices, but a sibling's older report that is still unreached overrides it: two equally stale nodes must not
confirm each other. Without siblings, half of the peers count, because one peer can report anything. A report that followed a document
offer proves only what the previous one did, since the document is still on its way.

The first version accepted a report from a sibling that was itself recovering. The independent check cut a node off for 8 s and let only
a wiped sibling reach it: 0.1 s later the node gave its old frontier as current. Such a report can now only show that the node is behind.

The second version accepted any peer. With node 0 of every organization cut off, those nodes confirmed each other without end. A peer's
report now proves no more than its last contact with a sibling. Two nodes that reach only each other cannot tell a dead third from a
connected one, so the client, which can, decides with a header.

## A cursor that no node can serve

Beside more than 4,096 forks, a cursor names a position in one node's log. After a wipe of that node, all three answered
`unavailable` for ever.

| Option | Why not |
|---|---|
| Refuse it for good at any node that lacks the log | A client behind a load balancer would start again, and get blocks twice |
| Let the client decide after three refusals | Only the Go client would |
| Name the issuing node in the cursor, which alone refuses it | Earlier cursors lack the name, and a client of one sibling still waits for ever |
| **Ask both siblings whether their logs have the anchor** | Two messages, only on this error path |

A sibling could also resume the cursor by its digest, so the node first waits until it holds all that they do.
