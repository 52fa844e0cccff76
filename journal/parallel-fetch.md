# Fetching a backlog from several peers

## Problem

A backlog came from one node of one peer. A busy one-core peer, one on a slow line, or one that reads its archive is slower than the receiver.

## Options

| Option | Outcome |
|---|---|
| Divide the creators among the peers | No part is causally closed, so nothing commits before all have arrived |
| Cut at frontiers from one peer's catalog, as designed | Another peer's ranges cross those limits, and cannot be cut without a signature. Their ends point beyond the interval |
| **Each peer names its own end** | It stops at a segment's end in its own log and announces the heads there. The next request starts from them. Only the ranges across a start repeat |
| All three nodes fetch a third | Not built. Each node must verify everything, so it saves only the relay |

Only the first interval is verified. Up to two more wait with 20 MiB each. A peer that ends before its announced heads cancels the later ones, and is not used again on that link. The pipeline starts only
once the node has waited for its source, so a receiver that is the bottleneck fetches as before.

## Measurements

| What | One peer | Pipeline |
|---|---|---|
| 8 million blocks, three peers with 200 Mbit/s each, twelve nodes on four cores, one run | 11.9 s, 35.1 bytes per block, 219 MiB | 7.1 s, 35.2, 294 MiB |
| `catch-up-under-load`, the other organizations throttled to 45%, three runs | 16.5 s, 20.3 s, no result | 13.4 s, 21.9 s, no result |
| The same without throttling, 17 s long, 32 dedicated cores, data in tmpfs | Not measured | 15.7 s, 16.5 s, no result |

With one real organization among simulated members, the same backlog took 11.7 s before this change, at 0.65 µs per block and with the nodes 83% busy, and 10.7 s after it: one run each. That new member's first receipts came 0.6 s after its links opened.

My first cut was a job of its own behind the builds, and so took as long as the interval. It is now part of the next selection.

## The runs that collapsed were the benchmark's

With its ten organizations, `catch-up-under-load.json` took 18 s at `390d714a` and did not finish at `2a60b4bf`, and in 3 of 9 runs nothing was reported as acknowledged or exposed. Seven organizations took 11.6 to 13.2 s.

**The first guess was wrong:** that `lacebench` needs three cores and had two. With 29 it was worse, and used 3.5.

**The cause.** All nodes start for the first time, and the six peers of the absent organization confirm their chains only once it answers. So they refuse appends for four seconds, and the open-loop generator collects over 100,000 calls, a goroutine each.
In a reproduction with two organizations, those had 500 MB of stacks, and half of the process's CPU time went to their retries and hedges, which are newer than `390d714a`. The link proxy is in the same process. Its timers ran up to 2 s late, so links closed and handshakes timed out,
which prolonged the stall and added calls. The nodes were 80% idle. A run without any acknowledgement did not recur, so that it is the same collapse is an inference.

**The fix.** The 100 appends of one arrival share a call. The nodes get the same records, in the same batches. No product code changed for these rows.

| 32 cores, data in tmpfs, 16 or 18 s | Catch-up, s | Longest timer delay of `lacebench`, ms | Its cores |
|---|---|---|---|
| A call per record, two cores | Never, 11.7, 11.6 | 2,082, 572, 574 | 1.6 to 1.8 |
| The same with 29 cores | 20.7, 18.6, 13.9 | 1,268, 880, 232 | 3.5 |
| A call per arrival | 12.1, 9.0, 8.5, 7.3, 7.4, 7.6; later 9.1, 8.8, 9.0 | 10 to 38 in the first six | 1.1 to 1.2 |
| The same, the whole 90 s with all checks | 7.6 | | 1.1 |

The 12.1 s were the first run on a new machine, whose host backs each page at its first use: writes to the page cache took 1.4 s instead of 0.4. Each receiving node needs 7 to 8 s of CPU time: 2.7 to decode and hash, 1.3 for signatures and their tables, and 0.9 to store.

A client with 100,000 waiting calls still spends about 40 µs on each. A call that starts during a known outage could wait at the gate at once, instead of trying each node first.

## On one-core VMs

Two runs on 30 VMs took 22.3 and 28.2 s. In the first 20 s the three receiving nodes got 7.4 to 9.2 s of CPU time each, of which SHA-256 took 0.9 to 1.4 s, signatures 1.3 to 1.7 and system calls 1.0 to 1.3. So the limit is about 4 s without the VMs' tunnel.
These runs did not divide the rest of those 20 s. [An earlier one](busy-sources.md#13-million-blocks-on-small-vms) found the VMs never idle, with the tunnel, the host and page faults taking over half.
