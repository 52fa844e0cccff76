# Tailing and yields on 495 machines

## Questions

On 21 VMs, a node that tails a sibling stays within 0.7 s while a script takes its core, and yields within a tick shorten the acknowledgement. Those runs had no routes through slow nodes, and no real slowest VM of 495.

1. Is the last node now as early as the bare relay's, and what does tailing gain by itself?
2. Where does the time go?
3. Do `mixed-165.json` and `uneven-165.json` hold, and do the split and the return with two entries?

## Method

As in [slow-nodes-on-495-machines](slow-nodes-on-495-machines.md), at `41afbc80`: 165 organizations, which is not the full size, and 22 s of `steady-165.json`. This was the worst set of VMs so far. Its hosts withheld
2 to 7% of the median one and 18 to 30% at p90, and it grew quieter during the series, so compare only neighboring rows. "Without tailing" is the same commit with the entry condition false.
The last new run had 48 s for its audit, and verified all 961,118 contents. The others had 5 s, and are formally invalid. No check found a violation.

| p99 in ms, in the order of the runs | Median node | Last organization | Last node | Acknowledged, p50 / p99 | Node, CPU ms/s | Nodes that tailed at some time |
|---|---|---|---|---|---|---|
| Relay | 206 | 1,025 | 1,182 | 3.6 / 62 | 157 | |
| **New** | 221 | 470 | 1,211 | 9.3 / 79 | 284 | 194 |
| `e5fe6420` | 316 | 693 | 7,194 | 14 / 145 | 337 | |
| Without tailing | 281 | 496 | 2,759 | 8.2 / 134 | 279 | |
| Relay | 220 | 1,292 | 1,356 | 3.6 / 62 | 157 | |
| **New** | 224 | 577 | 919 | 8.0 / 72 | 272 | 152 |
| `e5fe6420` | 284 | 549 | 2,345 | 14 / 86 | 330 | |
| Without tailing | 202 | 318 | 1,258 | 7.0 / 67 | 275 | |
| Relay | 177 | 478 | 548 | 2.8 / 35 | 155 | |
| **New** | 215 | 467 | 1,379 | 6.5 / 65 | 269 | 113 |
| `e5fe6420` | 269 | 518 | 4,030 | 14 / 74 | 334 | |

## Where the time goes (last new run)

The limit is 62 ms: three hops.

| ms after the scheduled append, p50 / p99 | Half of the nodes | 90% | 99% | Last |
|---|---|---|---|---|
| Read from a link | 113 / 207 | 142 / 236 | 179 / 279 | 257 / 904 |
| Verified | 116 / 210 | 147 / 237 | 206 / 325 | 327 / 1,205 |
| Past the causal gate | 119 / 211 | 149 / 239 | 207 / 327 | 328 / 1,205 |
| Durable | 120 / 213 | 151 / 240 | 224 / 354 | 360 / 1,350 |
| **Readable** | 123 / 215 | 156 / 243 | 236 / 386 | **380 / 1,379** |

| Mean ms on the path to that node | Half | 90% | Last | Last, slowest 5% of the blocks |
|---|---|---|---|---|
| Acknowledgement; waiting for the publication | 11; 30 | 11; 30 | 11; 30 | 14; 25 |
| Link delay | 41 | 54 | 46 | 44 |
| Waiting for a node's next read | 19 | 25 | 22 | 18 |
| From read to verified; from verified to sent | 12; 5 | 17; 7 | 139; 6 | 485; 5 |
| Hops between siblings, with the wait for a pack | 2 | 4 | 116 | 500 |
| Causal gate; fsync; second holder and watch | 3; 1; 3 | 3; 3; 4 | 4; 43; 27 | 0; 106; 20 |

| ms per second | Median VM | p90 | The VM that was last for 35% of the blocks |
|---|---|---|---|
| Computing: the node; the load generator | 283; 54 | 347; 74 | 192; 53 |
| Sending and disk: the packet tunnel and the kernel, as a remainder | 223 | | 124 |
| Withheld by the host | 24 | 181 | **559** |
| Idle | 386 | 512 | 68 |

The long tail, from 90% to the last node, is 224 ms at the median. That VM tailed, and sent a fifth of the median one's TCP segments, but still needed 0.37 of the 0.44 core that it got.

## Answers

1. **The last node was as early as the relay's in one run of three, and within 3% in another.** It is 2.5 to 6 times earlier than `e5fe6420`'s. Tailing's own gain there was 1.5 s and 0.3 s.
   **It may cost the last organization**: 470 and 577 ms against 496 and 318 without. Two pairs on such VMs do not settle that. A quarter to two fifths of the nodes tailed at some time, the start included,
   which is far more than are starved; each then relays nothing. The next experiment is a stricter entry and an earlier exit.
2. Above. Up to 90% of the nodes, a third of the time is the links' delay, and most of the rest is waiting for the publication and for ticks, whose length the CPU time sets.
3. No promise broke, but each of the four [misses a limit](earlier-figures.md#the-whole-consortium-before-a745c116). In `uneven-165`, the catch-up after the burst fell from 21.5 to 3.5 s, and the acknowledgement's p99 from 201 to 98 ms.
   It missed the catch-up after the partition (8.6 s against 6), the last organization (452 ms against 400), and the last node before the partition and after the burst (2,865 and 1,694 ms against 1,000).
   Its audit timed out before it had listed the blocks, so its duplicates were not counted.

## What stands in the way

- **A tailing node still takes 0.19 core**, which is more than a healthy relay. What that consists of on the real slowest VM has no profile yet.
- **The median node takes 1.7 to 1.8 times the relay's CPU time.** [Cold caches](cold-caches.md) has the attempts: about 150 ms/s is work that the relay never does, in no function above 3.

## Wrong guess

That a node with half of its packets and merged ranges would stay near 400 ms, as in the emulation. The real slowest VM spends a second between a sibling's send and its own verification in the slowest 5% of the blocks.
