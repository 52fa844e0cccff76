# Keep an import's order across a failover

## Problem

`lace import` kept eight batches of 256 records in progress. After a leader's crash, the client repeated a batch only when the importer
awaited it, and the importer sent a new one in between. Imports of 60,000 lines were stored out of order, and reported success.

## Options

| Option | Verdict |
|---|---|
| Repeat all batches in progress before sending a new one | Removes the common case only. A node that is unready for a moment refuses one batch and accepts the next, and a leader drops a proposal for lack of space |
| A precondition on the previous key, checked when the entry is applied | Right and pipelined, but a new entry format, which a cluster cannot use until its upgrade is finalized |
| **One batch in progress, of up to 4,096 records or 4 MiB** | A batch is one proposal, so it commits whole and in order. It works with nodes of earlier releases |

One record of a batch can still fail alone, if its reference has no second holder yet. The retry would then store it after the later ones.
`keeps_order` makes those fail with it. Ending a batch at each reference would have cost one round trip per line.

## Cost

Two organizations and the command on four shared cores, three alternating runs:

| File | Before | After |
|---|---|---|
| 200,000 lines of 100 bytes | 3.2 to 3.9 s | 4.3 to 4.7 s |
| 20,000 lines of 10 kB | 2.6 to 3.0 s | 4.0 to 4.5 s |

Hashing, replication and signing no longer overlap. A window of 2,048 records took the same time, so the round trip is not the cost.
