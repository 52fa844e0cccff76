# Transport: what a frame costs

## Problem

On a one-core node, CPU follows packets, system calls and wake-ups rather than bytes. A node has about 26 connections,
handles a few thousand frames per second at peak, and should cost under 0.01 core when idle. Catch-up moves hundreds of
megabytes over the same connections and must not delay live frames.

## Method

A hub process, pinned to one core with `GOMAXPROCS=2`, had 26 loopback links to a second process and ran only the transport.
Loaded, it received 2,000 evenly spaced 1,000-byte frames per second and sent ten frames every 10 ms. The variants ran
alternately, three times each, for 5 s, on a shared 32-core AMD EPYC VM. The driver is `experiments/transport-cost`.

| Variant | Idle, cores | Loaded, cores |
|---|---|---|
| Ordinary system calls, write by the caller | 0.0064, 0.0068, 0.0069 | 0.183, 0.188, 0.200 |
| Raw system calls, write by a goroutine per link | not run | 0.103, 0.108, 0.119 |
| **Raw system calls, write by the caller** | 0.0043, 0.0044, 0.0046 | 0.094, 0.099, 0.111 |

## Decisions

**Raw system calls halved the loaded cost.** An ordinary call tells the Go scheduler that it may block, which wakes the
runtime's monitor thread if the process was idle, and a process that sleeps between packets is idle before nearly every
read. The socket is non-blocking, so the announcement buys nothing. The explanation comes from the runtime's source, not
from a trace. A whole node also makes file system calls that wake the same thread, so it gains less than this figure.

**The caller of `Send` writes.** The expected main gain, avoiding a wake-up per frame, was only 0.009 core for 1,000 frames/s.
It stayed because it also takes a scheduling delay out of every Raft message. `tls.Conn` cannot resume a partial write, so TLS
writes into a buffer, and the link tries one non-blocking `write`; a goroutine takes over if the socket is full. The same
buffer turns the four records of a bulk chunk into one call. The bulk lane carried 770 to 805 MB/s with both ends in one
process (`BenchmarkBulkLane`, one run each with one and two threads).

**Keepalives have no reply.** Each carries the sender's estimate of the receiver's clock, which arrives one round trip late.
That halves the idle packets compared with ping and pong. A peer can understate its round trip, but it could already
understate the distances that it advertises. A whole idle node with 26 connections took 0.0066 core (mean of 69 devnet nodes over 10 s).

**Timeouts count ticks of one shared timer, not time.** A paused process misses ticks, so it needs no special case to avoid
closing every link when it resumes.

**Chunks have a 16-bit length and frames have none.** Checking an announced frame length and growing the buffer by doubling
was the first plan. Without the field there is nothing to check: memory follows the bytes that arrived, and a large frame is
copied once. Continued chunks must be full, or one-byte chunks could each pin a 64 KiB buffer.

## Rejected without measuring

- A second connection for bulk data: twice the handshakes and keepalives, and two connections that can fail separately.
  `TCP_NOTSENT_LOWAT` and 64 KiB chunks bound the wait of a live frame instead.
- Skipping the `read` that ends in `EAGAIN` after each frame. Go's poller forgets readiness between two reads, so TLS would
  have to be driven from inside one long callback, and a close that arrives together with data would go unnoticed.
- Refusing a link when the two ends disagree on which node holds the primary link. Rosters spread over these links, so two
  stale ends could stay apart forever. The link is primary if either end says so.
