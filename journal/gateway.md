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
