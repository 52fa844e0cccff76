# What is left of an append's cost

## Problem

The targets were 60 µs of a one-core leader per append at 1,500 appends/s, three times etcd's write rate, and an acknowledgement p99 of 20 ms.
[append-rounds.md](append-rounds.md) had reached 103 to 125 µs and 2.1 to 2.4 times. **The first two are still missed.**

## Method

`one-organization.json` for 14 s on tmpfs, with organization 0 at 1,500 appends/s ("busy") or at 2. The difference of the leader's cores is the cost of the appends.
"Slow" is 300 appends/s on nodes that run half of the time. Six runs shared an otherwise idle 32-core VM, each on its own cores. Two such VMs differed
by a quarter, so compare only within a table.

## Each mode switched off

Means of four runs. Two more, in which the host withheld the cores for 108 and 308 s in all, had p99s of up to 200 ms and are left out.
The leader without appends took 0.257 core.

| Variant | Busy: leader's cores | p50, p99 (ms) | Slow: leader's, median node's cores | p50, p99 (ms) |
|---|---|---|---|---|
| All modes | 0.424 | 9.5, 26 | 0.285, 0.244 | 26, 93 |
| The leader does not space its rounds | 0.423 | 9.5, 29 | 0.293, 0.243 | 22, 85 |
| Both followers get each entry at once | 0.418 | 9.3, 21 | 0.298, 0.250 | 19, 74 |
| The client ignores the node's response time | 0.421 | 9.5, 25 | 0.291, 0.243 | 29, 87 |
| The client holds a batch for 5 ms, not 10 | 0.488 | 6.4, 17 | | |
| For 20 ms | 0.382 | 14.4, 33 | | |
| Up to 64 receipts are signed on the loop | 0.419 | 9.6, 26 | | |
| `GOMAXPROCS=1`; 0.248 core without appends | 0.405 | 9.8, 27 | | |

The leader's spacing saved nothing here, nor with 64 clients (356 and 366 µs per append with it, 318 and 367 without, on a contended VM), so it was deleted.
**That was wrong.** A small VM pays for packets and fsyncs outside the process too. Two alternating runs on 63 one-core VMs, with four organizations returning:

| | Median VM busy | Node's cores | Catch-up (s) | Steady acknowledgement p50 (ms) | p99 after the heal (ms) |
|---|---|---|---|---|---|
| **With spacing, as restored** | 0.678, 0.681 | 0.339, 0.335 | 9.0, 7.0 | 13.9, 14.8 | 583, 485 |
| Without | 0.711, 0.711 | 0.345, 0.348 | 9.8, 9.5 | 10.8, 12.1 | 773, 287 |

The figures of the second large VM below were measured without the spacing.
Batching the slower follower stays for its CPU time, although it costs latency on slow nodes. The client's rule stays because it also sheds packets, which this machine does not show.

## The bottleneck

The three hold times put a round at about 850 µs and a record at about 55 µs, which includes its publication and a reference in every tenth.
So 60 µs allows hardly any round, while a p99 of 20 ms needs at least a hundred a second. The two targets exclude each other.

A round wakes the leader's threads about 30 times. Of 41 context switches per round on an idle network, 11 are the runtime's monitor thread, 10 an idle
processor that looks for work, 8 the network poller and 5 fsync. No function of the product takes more than a twentieth, except the receipt's signature (17 µs).

## What failed

| Attempt | Result |
|---|---|
| [Window updates share the response's packet](experiments/append-cost/window-updates.patch) | Two of the leader's five packets per round are HTTP/2 window updates, each sent by a new goroutine. Writes per append fell from 0.76 to 0.62, but the cost only from 87 to 84 µs (twelve runs each, on the second VM), which is within the noise |
| One field inversion for a batch of signatures | It is a quarter of a signature, but curve25519-voi hides the coordinates, and the base multiplication alone of filippo.io/edwards25519 takes 18.4 µs against 17.7 for voi's whole signature |
| Batches of 32 records, 6 receipts per job, 2 or 16 uncommitted entries, no batched follower | No higher rate with 256 callers (two runs each, contended) |
| `GOGC=300` | 4% more appends/s, for more memory |

## Against etcd

With 256 callers, six alternating runs on the second VM: 39,200 to 45,200 appends/s against 19,100 to 24,200 writes/s of etcd 3.7.5, which is **1.8 to 2.1 times**.
The earlier 2.1 to 2.4 came from a contended VM, where etcd loses more. The leader uses 1.5 of its 8 cores, so the limit is the latency of a call, 6.5 ms on the contended VM:
2.6 for the commit, 0.5 for the sibling's [applied state](applied-state.md), 0.7 for the receipts, 0.5 before the proposal, and 2.2 in the client and in HTTP/2.
