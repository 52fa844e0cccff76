# Where the time of the main job goes

The main job lasts from the scheduled time of an append until the block is verified and readable at every node of every other
organization. **This is not the full size** of 300 organizations on 900 machines. No such machines were available, so all nodes ran on one
VM with 32 AMD EPYC cores, 125 GiB and one disk. They compete for its cores and its fsyncs, and each receives fewer blocks than at full size.

## Method

```sh
go build -o bin/ ./cmd/lace ./cmd/lacebench
go run ./journal/experiments/where-the-time-goes OUTPUT_DIRECTORY \
    30x150 40x150 50x150 20x150 30x600 70x150 50x150-tmpfs 30x1500 100x150 30x300    # under 15 minutes
```

The step `30x150` is one `lacebench` run with 30 organizations of three unchanged nodes and, on average, 150 appends/s each. It has the
stream of `peak-300.json`, round trips of 40 ms and no faults. The degree shrinks with the square root of the size, which keeps most paths
at two hops, as in the full mesh. Of its 30 s, the seconds 5 to 29 count. The program reads every node's metrics and `schedstat` once per
second, and profiles every fifth organization.

**The limit** counts only what the promises need, at costs measured on the idle machine. An acknowledgement takes a round trip to the
leader, one to a sibling, an fsync and a signature. Publication takes another signature, and transit 20 ms per hop of the shortest path. The
receiver needs a hash, a verification, an fsync, a round trip to a sibling and a message to the client. Nothing queues or waits for a batch.

| Source | Meaning |
|---|---|
| Measured | From the times at which `lacebench` got each receipt, and saw each block in each node's frontier |
| Estimated | Nodes do not report when they publish. A range's publication is taken as the midpoint between its last receipt and the next range's first |
| Derived | Nodes do not report when a block arrives or is stored. These rows are the readable times less means: for transit, the time from publication until readable at the creator; storage then adds a verification and an fsync. Their spread is therefore that of the readable times |
| Remainder | A measured or estimated interval less its other parts |

In the first three rows, *half*, *90%* and *last* rank the organizations by their own p50 and p99. In the next, they rank the nodes for each
block, the limit is that of the median block's last node, and a single request is one block at one node. A node's threads overlap, so its rows can add up to more
than a second. Its CPU time is split by the shares of all profiles together, and an fsync includes the wait for a core after it.

## The table

Step `30x600` at commit `93787897`, one run: 30 organizations, 90 nodes and 18,000 blocks/s. It is the largest step on disk that kept the p99
under 300 ms.

| Item | Limit | Half | 90% | Last | Single request | Source |
|---|---|---|---|---|---|---|
| **End of each phase: ms after the scheduled append, p50 / p99** | | | | | | |
| Acknowledgement | 0.3 | 7 / 29 | 9 / 30 | 12 / 32 | 8 / 29 | Measured |
| Signing and publication | 0.4 | 39 / 76 | 41 / 78 | 43 / 79 | 40 / 76 | Estimated |
| Readable at the creator | 0.7 | 45 / 85 | 47 / 90 | 48 / 94 | 46 / 86 | Measured |
| Transit | 60.4 | 105 / 145 | 136 / 181 | 152 / 200 | 105 / 174 | Derived |
| Verification and storage | 60.6 | 108 / 149 | 139 / 184 | 155 / 203 | 108 / 177 | Derived |
| **Readable** | 60.7 | 111 / 151 | 142 / 187 | 158 / 206 | 111 / 180 | Measured |
| Its limit | | 41 / 41 | 61 / 61 | 61 / 61 | | Calculated |
| Readable / limit | | 2.7 / 3.7 | 2.3 / 3.1 | 2.6 / 3.4 | | |
| **A block's time until it is readable: mean ms (share)** | | | | | | |
| Computing: hashes and signatures, one batch per hop | | 1.3 (1%) | 1.7 (1%) | 1.7 (1%) | | Profiles |
| Sending: link delay on the shortest path | | 40.0 (36%) | 56.5 (40%) | 59.8 (38%) | | Hop counts |
| Disk: one fsync each of the Raft log and the block log | | 4.9 (4%) | 4.9 (3%) | 4.9 (3%) | | Metrics |
| Waiting: Raft rounds, siblings, client | | 7.2 (6%) | 7.2 (5%) | 7.2 (5%) | | Remainder |
| Waiting: the next publication | | 30.4 (27%) | 30.4 (21%) | 30.4 (19%) | | Estimated |
| Waiting: ticks at each hop, detours, predecessors | | 24.7 (22%) | 38.6 (27%) | 51.4 (32%) | | Remainder |
| Waiting: rest of the last tick, a sibling's fsync, the watch | | 2.9 (3%) | 2.9 (2%) | 2.9 (2%) | | Remainder |
| **A node's time: ms per second** | | **Fastest half** | **Fastest 90%** | **Slowest 10%** | | |
| Computing: hashes and signatures | 18 | 26 | 26 | 28 | | schedstat, profiles |
| Computing: Go's scheduler |  | 27 | 28 | 30 | | schedstat, profiles |
| Computing: the rest |  | 88 | 89 | 96 | | schedstat, profiles |
| Sending and receiving: sockets, TLS |  | 50 | 51 | 55 | | schedstat, profiles |
| Disk: CPU time of file calls |  | 35 | 35 | 38 | | schedstat, profiles |
| Disk: in an fsync, beside the other rows |  | 493 | 500 | 533 | | Metrics |
| Waiting: threads for a core |  | 520 | 529 | 559 | | schedstat |
| Waiting: idle until a tick or a message, at least |  | 0 | 0 | 0 | | Remainder |
| Delay against nodes at the same distance, ms |  | -0.4 | -0.1 | +0.7 | | Measured |
| Share of the blocks for which one of them was last |  | 51% | 91% | 9% | | Measured |
| **Why the last were last** | | **All blocks** | | **Slowest 1%** | | |
| Mean ms to the acknowledgement | | 9.4 | | 17.4 | | Measured |
| From there until readable at the creator | | 36.5 | | 60.1 | | Measured |
| From there to 90% of the nodes | | 96.3 | | 106.2 | | Measured |
| From there to the last node: the long tail | | 16.2 | | 31.8 | | Measured |
| The last node is among the farthest from the creator | | 99% | | 96% | | Measured |
| It may have waited for a predecessor: both appeared at once | | 0% | | 0% | | Measured |
| Mean fsync in the block's second, ms | | 2.3 | | 2.9 | | Metrics |
| A node's wait for a core in that second, ms | | 531.7 | | 520.5 | | schedstat |
| Cores that the host withheld in that second | | 0.0 | | 0.0 | | /proc/stat |
| Events at all nodes; no fault was injected | | none | | | | Metrics |

Unit costs on 32 cores: fsync 0.20 ms, and 17620 per second with 64 writers; signing 31 µs; verifying 33 µs, or 17 µs in a batch; hashing 0.15 µs per block; loopback round trip 45 µs.
86411 blocks at 90 nodes, of degree 6.

## More load and more organizations

*Last node* is the time until a block's last node, whose p99 should stay under 300 ms. *Stored* is the mean over the nodes.
Each step ran once, and the host withheld
CPU time in some, which is probably why `30x150` is slower than `30x600`.

| Step | Blocks/s offered; stored | Last node p50 / p99, ms | Acknowledgement p50 / p99, ms | Cores: nodes; lacebench; all; stolen | Run queue per node, ms/s | Fsyncs/s; mean, ms | Most MiB | Events | Checks |
|---|---|---|---|---|---|---|---|---|---|
| 20x150 | 3000; 2992 | 143 / 182 | 2.3 / 6 | 12.4; 1.9; 12.6; 0.0 | 39 | 8856; 0.7 | 62 | none | Held |
| 30x150 | 4500; 4493 | 184 / 337 | 14.3 / 65 | 20.1; 2.7; 21.9; 3.3 | 800 | 10922; 5.3 | 68 | none | Held |
| 30x300 | 9000; 8977 | 172 / 350 | 10.5 / 64 | 21.1; 3.1; 23.6; 1.1 | 731 | 15088; 3.6 | 80 | failovers 17 | Held |
| 30x600 | 18000; 18002 | 159 / 206 | 8.2 / 29 | 20.8; 3.4; 23.6; 0.0 | 532 | 19790; 2.3 | 88 | none | Held |
| 30x1500 | 45000; 45274 | 1596 / 5032 | 360.1 / 3352 | 20.5; 3.2; 22.8; 0.1 | 529 | 6865; 3.6 | 144 | failovers 4568, subscription repairs 18363, fetches 17 | Held |
| 40x150 | 6000; 5965 | 281 / 781 | 33.6 / 205 | 22.2; 2.3; 24.0; 2.5 | 1224 | 11039; 8.8 | 71 | failovers 419, subscription repairs 67 | Held |
| 50x150 | 7500; 7527 | 574 / 986 | 102.0 / 378 | 22.9; 2.3; 25.0; 0.7 | 1146 | 6933; 33.3 | 74 | failovers 2821, subscription repairs 4009, leader changes 12 | Held |
| 50x150-tmpfs | 7500; 7477 | 180 / 245 | 5.4 / 40 | 24.4; 3.7; 28.1; 0.1 | 799 | 20842; 0.0 | 75 | failovers 4 | Held |
| 70x150 | 10500; 10531 | 1596 / 2245 | 279.2 / 732 | 25.1; 2.7; 28.2; 0.0 | 1295 | 3141; 134.8 | 87 | failovers 9036, subscription repairs 53636, leader changes 15 | Held |
| 100x150 | 15000 |||||||| Aborted at the program's limit of 25 GB of data |

## What stands in the way

- **The nodes mostly wait, and by design.** Computing and the disk are a few percent of a block's time. The wait for the next
  publication averages half of its 60 ms, and each hop adds the wait for a tick. Together they exceed the links' delay.
- **Twice the limit needs shorter intervals, which cost CPU time.** Every node verifies every range, and each tick costs packets and an
  fsync. On one-core machines [ticks of 10 ms](organization-tick.md#each-lever-by-itself) raised the p99, and [small networks](small-networks.md) has the
  publish interval's price.
- **The last node is last because it is farthest.** It is rarely a slow node or one that waits for a predecessor. On 495 VMs it was instead
  [whichever VM stalled](roofline.md#latency), which one machine cannot show.
- **With more organizations, the one disk is the limit.** At 50, an fsync takes 33 ms and the p99 is 986 ms; in memory it is 245 ms.
  Overdue frames then add failovers and repairs.
- **At 45,000 blocks/s the p99 is 5 s, with cores to spare.** No promise broke. That step is only sampled, and its cause is not established.
  [One organization](../docs/performance.md#one-organization-under-the-full-load) on cores of its own carries the full network's load.

This measurement came with no change for speed.
