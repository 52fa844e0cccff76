# What a tick and a range cost, and why a third attempt gained little

## Problem

On one-core VMs a node takes 0.29 core and the bare relay 0.156. The target is 0.20. The guess was that each wake-up misses the caches on the state of each creator, and that a denser or prefetched state would
remove most of the replica's 200 ms per second.

**The target is missed. The changes gain about 10 ms per second, or 3%, and the guess was wrong.**

## Counted

One organization of `steady-165.json` at speed 1, per node and second, from `perf` on tracepoints and from counters. The node has 49 ticks, 2,750 ranges and a third of 220 appends.

| | Before | Of which |
|---|---|---|
| Packets sent | 1,195 | To peers 355; to siblings with the tick 99, after it 33, with pushed heads 81; Raft 197; the API 127; keepalives and queries 44; bare ACKs 240 |
| System calls | 6,070 | Polls 1,540; reads 1,520; socket writes 900; yields 410; the runtime's monitor thread 580; files 810 |
| Context switches | 1,340 | The loops go to sleep 510 times; the monitor thread causes 530; the fsync worker preempts 170 times |
| Timers that fire | 129 | About half only to find that a sibling's frame had come first |
| Ranges received | 4,500 | 1,750 are second copies, which are decoded and dropped unhashed |
| Ranges sent to siblings | 3,000 | 700 came from the other sibling, and were the reason for the packets after the tick |
| Per range | | 7 allocations, about 25 map lookups, 14 locks and 7 readings of the clock |

| CPU ms per second on seven VMs, after the recycling | | The relay |
|---|---|---|
| Signatures | 49 | 89 |
| Hashes | 11 | Has them |
| Decoding and staging 15, admission 14, gate and store 20, pushed heads 8 | 57 | Validates no encoding, and has no quotas, routes or second holder |
| The links' writes and reads, with TLS | 38 | About the same packets |
| Own chain 40, API 26 | 66 | Has no client |
| The graph's write and fsync 9, the tick's own work 10 | 19 | |
| Indexes and scrub 11, collector 2, scheduler 8, other 8; the monitor thread, which that profile lacks, about 10 | 39 | None |

## Method

The same binary took 157 to 350 ms per second on the shared machine, by what its host's other threads did. A [process that evicts the caches](experiments/cold-caches/evict.c) in idle time added less than that noise. So variants alternate
[within one run](yielding-the-core.md), and the profile's samples are split by time and by component. That resolves about 1 ms per second in a component, and 5 in the total.

## Options

| Change | Own gain, ms per second | Verdict |
|---|---|---|
| **The objects of a committed range are reused**, and a Range message is decoded in place | 3 and 5 in two runs, with the collector | Taken |
| **The gate looks up the pointers of all new ranges together**, and reuses its queues; the tips' budget keeps a creator's latest branch outside its map | 4 to 5 in the gate, in two pairs of runs that also had the prefetching | Taken. It replaces a second lookup path |
| **[CIRCL's](signature-tables.md) field arithmetic**, and a sum that starts with its first term | 4 on VMs: 44 against 49 and 47 | Taken |
| **Timers are canceled** when a sibling's frame comes first, and the siblings' sockets are polled only after a late start | 1.5 | Taken |
| **A sibling's range goes to the other with the next tick** | 30 packets; no visible CPU time | Taken. It is that node's second copy |
| A set of barred members; two allocations less | 1.5 in the profile before; not measured after | Taken |
| [Prefetching](experiments/cold-caches/prefetch.patch) the state of all arriving creators, in five components and for pushed heads | **-1 and -1** | Rejected |
| Huge pages for the heap, by advising one large allocation at the start | None in two runs | Rejected, [as before](runtime-levers.md) |
| 10 ms of slack for the monitor thread instead of 2 | 5.5 in that thread, about 3 in all; one run on VMs showed nothing | Rejected: a blocking read would hold the only P for 20 ms |
| Ticks of 26 ms, and so a publication every 80 | 25 on VMs, and 60 for the whole VM | Rejected: the median node's visibility went from 127 / 180 to 147 / 260 ms |

| 21 VMs, alternately | Median node, CPU ms/s | Mean node over its load generator |
|---|---|---|
| Before | 295; 303 | 5.28; 5.34 |
| With the first, second, fourth and fifth row, and [more yields](yielding-the-core.md) | 290; 287 | 5.20; 5.19 |

Judged and not built:

| Idea | Why not |
|---|---|
| Verifying only a creator's last range of a tick | A creator has one range in three ticks. A node that is behind already [merges](slow-nodes.md) |
| Dropping second copies before decoding; forwarding the received bytes | Decoding a range takes 0.1 µs and encoding it as much; both are one copy of the fields |
| Pushed heads that name what the link has carried | 5% of the bytes and 0.5 ms of decoding. The cost is the packet and the wake-up |
| Not sending a sibling's range to the other once that has pushed a head beyond it | About 2 ms and a tenth of the bytes. Each link must still carry a whole chain: a node that reads its links in turn after a stall drops whatever follows a gap |
| Writing the store's journal once per second | 2.3 ms, but after a kill a corrupt record of that second would pass for a torn one |
| Suppressing the bare ACKs of polled links, with `MSG_PEEK` | 117 packets, but only with an MTU above a tick's frame |
| Eight signatures at once with AVX-512 | About 25 ms by the count of instructions, the largest single lever. Go has that only under `GOEXPERIMENT=simd`, so a plain build would not get it |

## Wrong guesses

- **That the misses on each creator's state were most of the replica's time, and would overlap.** By the profile's leaves, such loads are about a quarter of the path of a range. The prefetching cost 6 ms per second and saved 5: it read whole structures, of which a range
  needs a third. One that reads only those lines might gain 3. A dense state would gain no more, since it touches the same number of lines.
- That the replica suffers most from cold caches. With the evicting process its path per range took 12% longer, and the own chain, the API and the socket writes 33%. Those run a long code path once per wake-up.
- That a library's assembly would multiply twice as fast. On a quiet core it is as fast as the compiled Go. It gains only where the core is shared.

## What stands in the way

What the relay does not do at all costs about 150 ms per second: the own chain with its API 66, the checks and indexes of each range 68, and the runtime 20. No function in them has more than 3. The levers that are left trade latency (longer
ticks, fewer rounds of the own chain), or need SIMD for the signatures.
