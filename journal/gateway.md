# A gateway instead of a client per language

## Problem

Only Go had a client. A service in another language needed 62 lines of failover, and a paused node still stalled it for 15 s, since
only pings and health checks tell a pause from a long wait.

## Options

| Option | Result |
|---|---|
| A client per language | Rejected: the Go client has over 3,000 lines of failover, hedging and rules for uncertain writes |
| A reverse proxy with retries | It cannot add an idempotency key, resume a watch from its cursor, or merge hedged streams |
| The gateway has a token of its own | Rejected: every local process would get its rights, and the access log would name only the gateway |
| A client for each token | Three connections per token, and each renewed access token would start without knowing which node is paused |
| One client, with the token in the context | Appends share streams, and a stream has one token. Every present and future stream would need a map by token |
| **A client for each token, on shared connections** (`client.Pool`) | Built. Liveness belongs to the pool, and streams to the client |

The handler embeds the client, so a new unary call needs no code, and a new stream does not compile until it is forwarded. The nodes'
`admission` bounds the gateway's memory, and their codecs give the same JSON. The limit on a gRPC caller's content is checked here, since the nodes see only the gateway.

A client certificate cannot be passed on, so callers of the gateway need a bearer token. Calls that act on one node are refused: a reload
of an arbitrary node would look like a success.

## Figures

[experiments/gateway](experiments/gateway/main.go), on a shared machine with a load average of 17 to 20, two runs. The direct caller knows the leader.

| Added to the median, ms | gRPC | JSON over HTTP/1.1 |
|---|---|---|
| `Append` of 200 bytes, which takes 2.6 directly | 0.71, 0.68 | 0.62, 0.74 |
| Of 64 KiB | 1.25, 1.04 | 1.38, 1.08 |
| Of 1 MiB, which takes 12 to 27 | 7.9, 5.4 | 8.2, 10.4 |
| `GetContent` of 200 bytes | 0.97, 0.76 | 1.01, 0.82 |
| `ListBlocks` of 1,000 | 2.6, 2.8 | 2.9, 2.6 |
| Appends/s of 200 callers: direct → gateway | 6,200 → 8,100; 7,500 → 10,700 | 8,100 → 15,800; 10,000 → 21,800 |

Concurrent callers are faster through the gateway, because their appends share batches. At 200 appends/s, the longest took 259 ms when the leader
was paused, 34 ms when it was killed, and at most 23 ms when a follower was (one run).

With one P the gateway adds 0.38 and 0.56 ms to a small append, but carries 30 to 40% less. It keeps the default.

## Ordered streams

A node can refuse one batch and accept the next, so a pipelined batch can [overtake a retry](bugs/1020-gateway-reorders-a-stream.md). A direct caller sees that refusal, but the gateway hides it.

| Option | Verdict |
|---|---|
| After a refusal, the node refuses the stream's later batches | Not enough: a leader also drops a proposal for lack of space, or after its timeout, when later ones are already on their way |
| A precondition on the previous key, checked when the entry is applied | Right, but a new entry format, which needs a finalized upgrade. The [importer](import-order.md) did without it too |
| One batch at a time | Right, and a round trip per batch |
| **One call at a time, with all batches that have waited** | A call is one proposal. It has up to 4,096 records or 8 MiB, and a batch with references stays alone |

Records per second, from [ordered.go](experiments/gateway/ordered.go): three alternating runs, with all processes on four cores and tmpfs. The delay is the round trip to the nodes.

| Delay, ms | Batches | Directly | Pipelined, which reorders | One at a time | **Merged** |
|---|---|---|---|---|---|
| 0 | 200 of one record | 13,600 to 16,100 | 9,400 to 14,500 | 860 to 1,040 | 8,700 to 12,400 |
| | 60 of 64 records | 34,300 to 48,300 | 27,500 to 38,700 | 15,000 to 16,100 | 27,900 to 28,000 |
| | 30 of 500 kB | 227 to 260 | 194 to 213 | 133 to 138 | 115 to 178 |
| | `lace import`, 20,000 lines | 41,100 to 53,700 | 40,000 to 46,000 | 40,400 to 46,700 | 40,500 to 40,900 |
| 10 | 200 of one record | 4,460 to 4,580 | 6,050 to 7,530 | 76 to 77 | 4,950 to 5,320 |
| | 60 of 64 records | 21,000 to 27,600 | 29,900 to 33,200 | 4,030 to 4,090 | 24,400 to 28,000 |
| | 30 of 500 kB | 115 to 125 | 130 to 135 | 51 to 58 | 66 to 77 |
| | `lace import` | 28,100 to 33,000 | 29,400 to 30,700 | 29,200 to 31,100 | 29,100 to 31,100 |

The importer has one batch in progress anyway. Large records keep about 60% of the direct rate, since their transfer, replication and hashing no longer overlap.
