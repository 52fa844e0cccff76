# How the Go client sends appends

## Problem

The goal was twice etcd's write rate with 256 callers and 1 KiB payloads, and little CPU per append on a one-core node.
One HTTP/2 call per append costs the leader more than ordering, replicating and signing the block.

## Method

[experiments/append-transport](experiments/append-transport/main.go) drives one organization of a devnet over TLS, and reads
the leader's CPU time from `/proc`. Everything ran on one shared 32-core VM with one disk. Other jobs kept its load average
between 15 and over 100, so only runs that alternate are comparable. Each cell is the median of three runs of 2 to 4 s, with the range.

## Options

256 closed-loop callers, `GOMAXPROCS=32`, on disk:

| Transport | Appends/s | Leader CPU per append |
|---|---|---|
| One gRPC call per append | 9,680 (9,151-10,791) | 439 µs |
| One Connect call per append, HTTP/2 | 11,060 (10,612-11,357) | 397 µs |
| One JSON call per append, HTTP/1.1, a connection per caller | 18,531 (18,386-21,855) | 287 µs |
| Waiting appends coalesced into `BatchAppend`, four calls at a time | 29,904 (28,226-30,608) | 101 µs |
| **One bidirectional stream with coalescing** | 38,659 (38,231-39,563) | 122 µs |

Poisson arrivals, each node pinned to one core, on tmpfs so that fsync is free:

| Transport | 150/s: p50, leader CPU | 1,500/s: p50, leader CPU |
|---|---|---|
| One Connect call per append | 1.80 ms, 1,201 µs | 1.31 ms, 435 µs |
| **Stream over HTTP/2** | 1.46 ms, 1,019 µs (839-1,110) | 0.90 ms, 341 µs |
| Stream over WebSocket | 1.32 ms, 948 µs (921-967) | 0.86 ms, 322 µs |

The stream sends a lone append at once, so batching adds no delay at low rates. There the transport matters little: an
append wakes the leader's threads about 22 times at 150/s with any of the three.

[WebSocket](experiments/append-transport/websocket.patch) bypasses the HTTP/2 server's goroutines. At saturation on tmpfs it gave
52,917/s at 82 µs against 46,675/s at 111 µs, but only 6 to 7% less CPU at the rates that the network is sized for. It would need its
own heartbeat to detect a paused node, and its own shutdown for hijacked connections, so it was left out.

## Against etcd

Alternating runs with etcd 3.7.4 (no TLS, no signatures) gave 33,805 (32,239-34,891) appends/s against 19,357 (16,476-19,481):
1.75 times, short of the goal. p99 was 20 ms against 29 ms. Signing a receipt per block is about 40% of the leader's CPU. These runs
preceded the read buffer below.

## Smaller changes and wrong guesses

- The first runs stayed under 20,000/s whatever changed. The devnet gives each node `GOMAXPROCS=2`; that figure is the rate of a two-core node.
- Smaller batches were expected to pipeline better. Limits of 16, 32 and 256 KiB differed by less than the noise, and 256 KiB stayed.
- Buffering the server's reads of the stream cut the leader's CPU at saturation from 104 to 97 µs, and changed nothing at 1,500/s.
- Canceling its context did not end an idle HTTP/2 stream whose request body was open, so `Close` hung until the client closed the stream itself.
- Import first kept one batch in progress, to preserve order: 500,000 records of 1 KiB took 36 s on two-core nodes. Eight smaller
  batches in progress take 19 to 20 s (two runs). The order is lost only if a line fails or the leader changes.

## Failover

A paused process keeps its sockets open, and a call may wait for minutes, so a timeout per call cannot detect it. The client
uses HTTP/2 pings, at a cost of five per second on a silent connection. With the first endpoint stopped by SIGSTOP, `lace get`
took 0.52 s. With the leader stopped under 1,000 appends/s, p99 over 4 s was 0.87 s, which includes the election. Each is one run.
