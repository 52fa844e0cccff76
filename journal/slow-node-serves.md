# A slow node stored blocks and served none

## Problem

On 495 VMs one node stored blocks at the network's rate while its frontier watch delivered nothing for 96 s.

## Cause

Reproduced with one node of three stopped for 95% of the time, in gaps of 40 to 400 ms, and the observer's errors logged. With the polled
barrier and with pushed heads alike, the watch ended after 2 s, and all 50 attempts of the next 37 s were refused.

1. A stream at a node that is not current ends after 1 s of silence, or 0.5 s without a second holder. That is intended: a sibling serves better.
2. A new frontier watch must first hold what a sibling held at the request, and a node that is known to lag gets 250 ms for that.

A node with a constant lag above 250 ms therefore never passes, however fast it stores. The freshness rule only selected the short timeout.

## Options

| Option | Why not |
|---|---|
| A first response without the barrier | It denies what a sibling has shown |
| Always wait while the node advances | A client with two healthy nodes waits out the lag, and then stays at the slow one |
| A `wait` field in the request | No existing client sets it |
| **Refuse early, but let a host that returns to the same stream wait while the node comes closer to the target** | Behind a proxy all clients are one host. A proxy that checks readiness sends none here |

The barrier still fails after 3 s without progress. Unary calls keep their short timeouts. In the reproduction the node, which at that share falls ever
further behind, was refused three times instead of 50, and served once it had reached its target after 22 s. The mirror case, a node that is
seconds ahead of two starved siblings, waits up to 15 s for the second holder of its first response.

The first version also let a returning caller's stream stay silent for 3 s instead of 1 s, so that a starved node would not end it between two
fsyncs. `lacecheck` reported that as a broken promise ([bug 702](bugs/702-returning-caller-silent-at-stale-node.md)).

## A whole organization on 12% of a core

`starved-member.json` is a question of capacity. From its partition's end, a node must store 1.4 million blocks in about 14 s, which leaves 1.2 µs
per block. Packs take about 1 µs: 40% hashing and signatures, 14% the commit, 10% the reference index. Live ranges take about 0.13 core even when merged,
since a node verifies every range that it forwards. Organization 150 alone on a shared machine, one run each:

| | Longest visibility before the partition, s (limit 3) | Catch-up, s (10) | Longest visibility after it, s (3) |
|---|---|---|---|
| `e5fe6420` | 8.9 | 7.1 | 2.3 |
| Pushed heads and one thread, two runs | 3.8; 2.8 | 7.5; 9.0 | 5.9; 4.0 |
| **Rejected:** packs only, from a processing delay of 100 ms (`experiments/slow-node-serves/packs-only.patch`) | 2.4 | 12.5 | 4.5 |
| With one thread throughout, later in the round, three runs | 8.6; 10.6; 5.2 | 22.7; 20.1; 21.8 | 14.6; 19.3; 12.5 |
| `e5fe6420` between those | 2.1 | 7.2 | 2.1 |
| A second P while catching up | 6.7 | 9.4 | 6.5 |
| **A second P while overloaded**, four runs | 11.3; 4.2; 2.8; 3.2 | 8.2; 9.1; 9.0; 10.6 | 3.6; 3.5; 4.2; 4.0 |
| **Rejected:** also packs once two links are 700 ms unread (`suspend-by-queue.patch`), two runs | 4.7; 4.4 | 8.8; 8.3 | 4.4; 3.2 |

A node got its [second P](one-thread.md) only above 70% of a core, which a starved one never has. With one P it used 86 ms of its 120 per second in a catch-up, against 106 with two.

Packs alone need a third of the live path's CPU time per block in a catch-up, but not in a steady state: each fetch takes several steps of a loop that
runs every few hundred milliseconds, and a node that waits for a stopped sibling loses its own time slice. Under overload the index now pauses in proportion to
the wall time of its last step, so that its share falls with the node's.

The workload still fails here, and `e5fe6420` passed one run of three. A last series gave 1.6, 9.8 and 4.5 s for this version, 2.1, 6.9 and 4.0 s with two Ps
throughout, and 1.7, 8.0 and 8.2 s for `e5fe6420`. So the runs differ more than the versions do, and none has the margin that the limits need.
