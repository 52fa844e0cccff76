# The leaner live path on 495 machines

## Questions

One machine cannot answer these, because the tail is made by the slowest of hundreds of VMs.

1. After pushed heads, one-packet rounds and one thread: where does the time go, beside `e5fe6420` and the bare relay?
2. Does the speed control stay out of the way on VMs that stall?
3. Do independent entries or a graph of diameter 2 gain now?
4. Is a larger timer slack for the runtime's monitor thread worth having?
5. Does the faster failover cause more elections? Do erasures finish under mixed traffic?

## Method

`2deeed2d` with the switches of `experiments/lean-on-495-machines/switches.patch`. `steady-165.json` cut to 22 s, of which the last 16 count,
on 495 one-core VMs with 40 ms between organizations and about 2 ms between siblings. **This is not the full size**: 165 organizations carried the
full 45,000 blocks/s. One block in 500 is timed, so a p99 rests on 15 blocks. No check found a violation, but the content audit got only 5 s, which
makes every run formally invalid. The hosts withheld 2 to 3% of the median VM's time and up to 47% of the worst. All rows are from the same VMs, in
this order. The relay has 300 creators that publish every 80 ms.

| p50 / p99 in ms | Median node | Last organization | Last node | Acknowledged | Node, CPU ms/s | VM busy |
|---|---|---|---|---|---|---|
| Relay | 117 / 170 | 187 / 411 | 216 / 518 | 2.7 / 30 | 136 | 0.32 |
| `e5fe6420` | p99 192 | p99 364 | p99 880 | 10.5 / 50 | 313 | 0.66 |
| **New** | 132 / 207 | 215 / 341 | 336 / 720 | 7.1 / 41 | 303 | 0.64 |
| New, at speed 1 | 135 / 210 | 219 / 362 | 356 / 1,520 | 7.2 / 43 | 298 | 0.63 |
| Also diameter 2 | 134 / 211 | 215 / 347 | 349 / 668 | 7.3 / 41 | 295 | 0.62 |
| Also three entries | 147 / 224 | 194 / 300 | 332 / 807 | 8.0 / 44 | 308 | 0.68 |
| **New**, with 18 nodes profiled | 137 / 214 | 228 / 454 | 523 / 3,922 | 7.6 / 47 | 308 | 0.65 |
| Relay | 118 / 167 | 183 / 523 | 210 / 621 | 2.7 / 26 | 138 | 0.32 |
| `e5fe6420` | p99 191 | p99 354 | p99 732 | 9.9 / 48 | 298 | 0.64 |
| New, 10 ms of slack for the monitor thread | 131 / 194 | 207 / 328 | 334 / 1,448 | 7.0 / 38 | 285 | 0.62 |

**Only the acknowledgement gained.** The last organization is ahead of the relay's, which has no failover, but so was `e5fe6420`'s. In the second new run,
153 connections failed and three steps blocked a loop for a second; the cause was not established.

## Where the time goes (first new run)

The **limit** is 62 ms: three hops of 20 ms, two fsyncs and two signatures.

| ms after the scheduled append, p50 / p99 | Half of the nodes | 90% | 99% | Last |
|---|---|---|---|---|
| Acknowledged: 7 / 41. Published: 39 / 98 | | | | |
| Read from a link | 121 / 193 | 151 / 239 | 189 / 296 | 246 / 529 |
| Verified | 123 / 197 | 157 / 248 | 206 / 304 | 296 / 646 |
| Past the causal gate | 127 / 201 | 162 / 252 | 214 / 313 | 306 / 664 |
| Durable | 129 / 204 | 164 / 255 | 221 / 321 | 323 / 712 |
| **Readable** | 132 / 207 | 170 / 263 | 231 / 328 | **336 / 720** |

The long tail, from 90% to the last node, is 166 ms at the median.

| Mean ms on the path to that node | Half | 90% | Last | Last, for `e5fe6420` on [other VMs](time-on-495-machines.md) |
|---|---|---|---|---|
| Acknowledgement | 9 | 9 | 9 | 16 |
| Waiting for the publication | 31 | 31 | 28 | 28 |
| Link delay | 40 | 49 | 42 | 46 |
| Waiting for a node's next read | 21 | 29 | 24 | 30 |
| From read to verified, all hops | 11 | 20 | 102 | 84 |
| From verified to sent | 8 | 11 | 9 | 10 |
| Hops between siblings | 4 | 8 | 66 | 85 |
| In packs | 0 | 0 | 28 | |
| Causal gate | 3 | 5 | 16 | 14 |
| fsync, with the wait for it | 2 | 3 | 23 | 73 |
| Second holder, and the watch | 4 | 6 | 16 | 147 |

| ms per second | Median VM | p90 | The VM that was last most often |
|---|---|---|---|
| Computing: the node | 302 | 359 | 228 |
| Computing: the load generator | 54 | 73 | 45 |
| Sending and disk: the packet tunnel and the kernel, as a remainder | 230 | | 157 |
| Withheld by the host | 21 | 132 | **469** |
| Idle | 370 | 482 | 104 |
| Beside those: in an fsync of the graph | 50 | 84 | 78 |

The last nodes are still those whose hosts withhold 23 to 47% of their time. They make 22 to 43 ticks per second instead of 50.

## Answers

1. **The machines are as busy as before.** One thread had saved a sixth on [12 VMs](one-thread.md). Appending at the nearest node and yielding to
   the poller came after that, and made nearly every append a round of its own. Profiles of 18 nodes of busy members: 47% is the replica, which is
   about the relay's whole cost, and 39% is own appends. On 21 VMs with 270 own appends/s and almost no foreign ranges, a node took 184 ms/s,
   `e5fe6420` 178 and the relay 53. So the gap to the relay is the appends, not the ranges.
2. The speed control costs 5 ms/s there, and gains nothing: the median node stays at 50 ticks and 2,770 ranges per second.
3. **Diameter 2 gains nothing by itself. Three entries gain about 20 ms at the last organization's median and 40 to 60 at its p99**, in one run, and
   lose 13 at the median node: each node verifies all ranges in one batch before it forwards, and the siblings no longer sync together. That does not
   yet pay for three times the bytes between organizations.
4. Yes, 18 ms/s; see [one-thread](one-thread.md).
5. One follower suspected its leader in two of three runs, and none in the other. But leaders handed over 156 to 169 times, against 75 and 83.
   `mixed-165.json` ran whole, once: every erasure finished, with a p99 of 89 ms, the acknowledgement p99 was 70 ms, and no node was over 2 s behind.
   The last organization's p99 of 447 ms misses its limit of 400.

## Wrong guess

That gains which were measured one at a time would add up. A faster round at the same rate of appends means more rounds.
