# One tick per organization, and what it did not buy

## Problem

On 900 one-core VMs the median node's visibility p99 was 253 ms and the last node's 1,046 ms, with the median VM 67% busy. A model of
that network promised 19 ms from one tick per organization, 14 ms from forwarding before the gate, 41 ms at the last organization from a
fast failover, and 0.04 core from reading sockets only at the tick. The CPU target was 0.21 core per node, from 0.35.

## Roofline

Unit costs are from profiles of small VMs at 45,000 blocks/s, where every cache is cold at each tick.

| Work per second | Unit cost | Cores |
|---|---|---|
| 3,750 signatures, in batches of 20 to 60 | 30 µs (17 with warm caches) | 0.11 |
| The rest of those ranges: gate, store, forwarding, index | 15 to 25 µs | 0.07 |
| 45,000 hashes, and their bytes through TLS and to disk | 0.7 µs | 0.03 |
| 50 ticks: 18 packets, an fsync and a watch message each | 0.9 ms in the node, 2 ms more in the kernel and the VM's tunnel | 0.045 |
| 150 own appends | | 0.03 to 0.09 |

Signatures and hashes alone are 0.13 core, so 0.21 needs about half as many ranges, that is a publication every 160 ms. That
would add 80 ms to every p99, which ranks above CPU. The cost of a tick is the slope between two intervals in the table below.

## Design

- **Two phases.** A node reads its peers and passes their ranges to its siblings. When its siblings' frames are in, or after 5 ms, it
  writes to its peers. Tick numbers keep the three together without clocks: a higher number starts the tick at once.
- **A publication starts a tick**, and the publish interval is a whole number of ticks. At first that added a tick, 62 per second
  instead of 50, because the timer fired a millisecond before the publication. The timer now runs a tenth slow.
- **The publish interval follows the active members**, toward 3,750 ranges/s in the whole mesh: 80 ms for 300 members, 20 ms for 30.
- **Forwarding before the gate.** A range then no longer proves that its sender holds its pointers, so only a creator's own ranges
  count as an advertisement. The pending set evicts by creator instead of by link.
- **Polled sockets.** `SO_RCVLOWAT` keeps the kernel from waking the process for a tick's worth of data. Go's poller stays in place.
- **Failover.** Each frame announces the next. An overdue one moves the subscriptions.
- **Timer slack** for the whole process, set before an exec, replaces writing to one thread of the runtime with `CAP_SYS_NICE`.

## Each lever by itself

225 small VMs: 75 organizations of degree 20 at 150 appends/s each, publishing every 20 ms, which gives the full network's ranges and
packets but a quarter of its blocks and one hop less. Runs of 30 s on the same VMs, one each, in ms. Failover was at 40 ms. These
hosts were noisier than earlier ones: the acknowledgement p99 was 72 to 101 ms in every variant.

| Variant | Median node p50 / p99 | Last organization p50 / p99 | Last node p50 / p99 | Cores | VM busy | Copies |
|---|---|---|---|---|---|---|
| Released, first and last run | 111 / 218; 109 / 205 | 147 / 313; 143 / 309 | 196 / 671; 169 / 384 | 0.291; 0.287 | 0.66; 0.66 | 1.01 |
| All levers, first and last run | 106 / 231; 104 / 220 | 148 / 327; 143 / 321 | 193 / 462; 185 / 488 | 0.306; 0.296 | 0.66; 0.66 | 1.02; 1.01 |
| Without the second phase | 116 / 237 | 156 / 327 | 198 / 529 | 0.282 | 0.63 | 1.00 |
| Without failover | 104 / 221 | 140 / 327 | 177 / 523 | 0.295 | 0.65 | 1.00 |
| Without polled sockets | 105 / 230 | 144 / 328 | 197 / 496 | 0.298 | 0.67 | 1.02 |
| Without timer slack | 111 / 276 | 158 / 380 | 208 / 526 | 0.335 | 0.72 | 1.02 |
| Forwarding only after the commit | 140 / 260 | 187 / 374 | 228 / 482 | 0.284 | 0.64 | 1.01 |
| Ticks of 10 ms (100 per second against 63) | 99 / 237 | 143 / 332 | 212 / 606 | 0.330 | 0.76 | 1.02 |
| Two entries | 105 / 248 | 135 / 306 | 187 / 467 | 0.321 | 0.69 | 1.73 |

**Together the levers gained 5 ms at p50 and nothing at p99.** The second phase gives 11 ms, which the longer tick, 20 ms against 15,
mostly takes back. Timer slack matters, but the released version had its equivalent. Polling is within the noise. The row without early
forwarding overstates its gain, because peers are now written to before the commit, so such a range waits a further tick.

The p99 did not move because it is made at the creator: the p99 until a block's *first* node was 117 and 137 ms, with a publish wait of 20. A
stalled leader delays its own blocks, and no choice of relays helps. That is also why two entries gain only about 20 ms for twice
the bytes, and stay a setting.

What the levers are for shows when a relay stalls. Simulated replicas without CPU time, 24 organizations of degree 8, one node paused for
0.5 s at a time; the time from publication to the last organization for blocks published during a pause:

| Variant | p50 / p90 / p99 (ms) | Repairs |
|---|---|---|
| All levers, failover at 60 ms | 96 / 129 / 267 | 38 |
| Without failover | 104 / 258 / 375 | 533 |
| Without the second phase | 108 / 137 / 283 | 41 |
| Forwarding only after the commit | 142 / 183 / 321 | 90 |

Failover at 40 ms cost 1% of copies on the VMs for no gain there, so it waits 60 ms.

## On 900 VMs

The release and the new code on the same VMs, `peak-300`, one run each: **no gain**. The p99 was 561 against 549 ms at the last node,
345 against 366 at the last organization and 228 against 233 at the median node. A node took 0.337 against 0.332 core, and the median
VM was 63% against 59% busy. The 1,046 ms above belonged to that set of VMs, not to the code. Storage became 0.03 core cheaper
([store-cpu](store-cpu.md)); where that went was not profiled. Two entries, for 35 s without faults, gave 311 ms at the last
organization and 245 at the median node, for 1.70 copies and 0.37 core.

With 30 members on one large VM, the shorter publish interval cut the visibility p99 from 285 to 222-278 ms. It also raised a node's CPU
from 0.14 to 0.21 core and the acknowledgement p99 from 21 to 31-47 ms, with 90 nodes on one disk.

## Failures and wrong guesses

- **`GOMAXPROCS` on one core.** At 1,700 appends/s on VMs 90% busy, 1, 2 and 4 gave a visibility p99 of 403, 660 and 1,286 ms, and an
  acknowledgement p99 of 192, 133 and 574 ms. At ordinary load they did not differ. It stays 2.
- **Per-key multiplication tables** would need about 78 point additions per signature and no square root. One addition of
  `filippo.io/edwards25519` took 325 ns on the core where the present batch took 17 µs per signature, so they would be slower: the
  batch's additions use AVX2, which no library exposes. Not built.
- **Compact ranges** (43 bytes less each) need state per link, and turn a fork into a signature failure that cannot be attributed.
  Tips every 100 ms kept the bytes at 57 per block without them. Not built.
- **That sockets cost 0.04 core.** Reading them took 0.015 before and 0.012 after.
- `Poll` closed its link while it held the mutex that the reader needed to leave the socket. A node then stopped for good in 4 of 18
  runs that killed a peer. The simulator has no sockets, so only tests with real processes saw it.
- The first VM runs showed 1.3 copies and hundreds of repairs per second. The cause was the benchmark: its links reported ranges on their
  simulated path as queued, and a new rule took that for a blocked link. Before that was found, the election of entries was blamed and
  given `electionDelay`. The race that it closes is real, since load rises at all three nodes at once, but it was never observed.
- One simulated replica cannot stand in for the peers of ten real organizations: its ticks took 22 ms. It can for three.
