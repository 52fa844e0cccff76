# A tick yields the core, and not only its P

## Problem

On one-core VMs an acknowledgement took 8.5 ms at the median and 56 to 67 at p99, against the bare relay's 3.5 and 23 to 43. Ticks already [yielded](append-path.md) to the node's other
goroutines every 300 µs. On dedicated cores that was enough, and no switch had reproduced the VMs' figure there.

## Method

An append on a VM also needs the kernel's fsync worker, the client and the packet tunnel, all on the node's core. [This script](experiments/yielding-the-core/run) puts them there on one machine: three network
namespaces, each behind a small tunnel that is pinned with its node and its client. It showed the VMs' CPU times, and **the tunnel waited 250 to 310 ms per second for the core**. The kernel has 250 timer
ticks per second, so a thread that does not preempt when it wakes can wait for the rest of a replica's tick.

The machine's speed changes by a factor of two within minutes. So the variants alternate **within one run**, every 430 ms on all nodes at once, and each append counts for the variant under which it was due.
That resolves about 3% of the median in 40 s. A p99 is 18 appends, and one stall of the host decides it.

## Options

Acknowledgement p50 / p90 in ms, one organization of `steady-165.json` at speed 1. Compare only within a column, which is one run.

| Variant | | | | | | |
|---|---|---|---|---|---|---|
| No yields | 6.6 / 26.2 | 3.8 / 8.3 | | | | |
| To goroutines, every 300 µs, as before | 6.4 / 18.4 | 3.8 / 7.9 | 3.7 / 7.1 | 4.9 / 9.1 | 2.9 / 5.9 | 3.1 / 5.9 |
| Also `sched_yield` | 5.3 / 23.3 | 3.6 / 6.4 | | | | |
| That every 100 µs, also between signatures | 4.8 / 12.5 | 3.4 / 5.8 | 3.3 / 5.3 | 4.0 / 6.7 | | |
| Instead a time slice of 100 ms, so that others preempt the node | | | 3.7 / 6.7 | 4.8 / 9.7 | | |
| That slice, and goroutines every 100 µs | | | 3.5 / 6.3 | 4.6 / 8.3 | | |
| `sched_yield` every 150 µs; the goroutine parks only if a descriptor is ready | | | | | 2.9 / 5.2 | 3.0 / 4.7 |
| **That in up to four rounds, until none is ready** | | | | | 2.7 / 4.5 | 2.9 / 5.0 |

| Later, on top of the last row | | | | |
|---|---|---|---|---|
| Unchanged | 3.2 / 5.2 | 3.8 / 6.8 | 3.7 / 6.4 | 3.6 / 5.9 |
| `sched_yield` also after each step of a loop | 3.4 / 5.9 | 3.7 / 6.0 | | |
| **A wait postpones the next yield only beyond 2 ms, and a quarter of the time** | | | 3.5 / 5.7 | 3.5 / 5.6 |

On 21 VMs, alternately, with the [savings of CPU time](cold-caches.md) and before the last row and the pause below:

| | Acknowledgement p50 / p99, ms | Median node's visibility p50 / p99 | Withheld from the median VM, ms/s |
|---|---|---|---|
| Before | 9.4 / 46; 8.4 / 50 | 134 / 206; 131 / 203 | 45; 25 |
| After | 6.9 / 33; 6.7 / 33 | 126 / 183; 127 / 176 | 18; 16 |
| After, in later runs | 7.4 / 37; 7.5 / 41; 8.3 / 48 | 127 / 181; 126 / 189; 132 / 195 | 26; 15; 32 |

The hosts were kinder to the second row, so the gain there is 1 to 2 ms at the median.

## Many nodes on many cores

`latency-20.json` on a 32-core VM has 60 nodes with one P each. With the variants alternating, its median acknowledgement was 3.8 and 3.3 ms as before, 3.7 and 3.2 with the new yields to goroutines, and 3.5 and 3.0 with
`sched_yield` too. The p99s were 15.0 and 7.6, 9.3 and 7.8, and 12.5 and 10.2, which a few stalls decide; two longer runs of three organizations on four cores showed no longer tail with `sched_yield`.

**The workload's result follows the host**, and the final code has not passed it:

| Code | Cores withheld | Visibility p99, ms (130) | Acknowledgement p99, ms (10) |
|---|---|---|---|
| The alternating variants | 0.06; 0.3 | 117; 123 | 8.2; 11.9 |
| `7f7faf77` | 0.9; 2.2; 2.7 | 129; 129; 134 | 14; 14; 17 |
| `0838b63f` | 3.9; 4.9; 5.2 | 248; 230; 204 | 64; 63; 46 |
| `9537290a`, before these changes, alternately with that | 2.9; 2.9; 4.9 | 264; 178; 207 | 56; 36; 46 |

## Costs

- **Parking at every yield cost 5 to 14 ms of CPU time per second** at 100 to 150 µs. One `ppoll` of the runtime's epoll descriptor now says whether that is needed, which left about 1 in two runs, within their noise of 5. The
  runtime does not name that descriptor, so it is found in `/proc`. Without it every yield parks.
- **Beside a process that never sleeps, the first version was worse than none.** Each yield gave that process a time slice, and the kernel does not make up for it. So after a yield of 2 ms the node keeps the core for 200 ms.
  With such a process on each node's core, the median acknowledgement took 6.5 and 6.5 ms without `sched_yield`, 11.1 and 10.8 with it, and 5.9 and 6.6 with the pause. Beside the tunnel the pause changed nothing (2.6 ms).
- A node does not yield from a processing delay of 50 ms, except between signatures, and never with two Ps.

## Wrong guess

That the node's own loop delayed the appends. Yields to goroutines alone gain almost nothing on such a machine: the packet that would wake one is still in the tunnel.

## What remains

A tenth of the appends took under 2.1 ms here, which is the path without any wait. Before the last row, the stretches of over 400 µs without a yield were spread: the signatures and the reference index had about a seventh each.
