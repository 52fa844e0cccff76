# Where the time goes, on 495 machines

`e5fe6420` with the tracing of `experiments/lean-path/live-path.patch`; `steady-165.json` cut to 26 s, of which the last 18 count. **This is not the full size:** at most 500 machines were
available. 165 organizations carried the full 45,000 blocks/s, on one-core VMs with 40 ms between organizations and 2 ms between siblings. One block in 500 is
traced at every node, so a p99 rests on 16 blocks. All receipts were verified, and about 97% of the contents; the audit's timeout made the runs formally invalid.

There were two sets of VMs. The hosts withheld 3% of the median VM's time in set B and 7% in set A, and up to 67% of the worst. **Compare only within a set.**

## The table (set B, second run)

The **limit** is 62 ms: three hops of 20 ms, two fsyncs and two signatures. The **floor** is a bare relay that verifies and fsyncs.

| ms after the scheduled append, p50 / p99 | Half of the nodes | 90% | 99% | Last |
|---|---|---|---|---|
| Acknowledged: 12 / 68. Published: 42 / 102 | | | | |
| Read from a link | 127 / 205 | 158 / 247 | 199 / 301 | 252 / 510 |
| Verified | 130 / 210 | 164 / 252 | 215 / 314 | 308 / 682 |
| Past the causal gate | 134 / 212 | 168 / 257 | 222 / 322 | 322 / 690 |
| Durable | 136 / 214 | 173 / 261 | 245 / 356 | 388 / 856 |
| **Readable** | 145 / 226 | 196 / 282 | 328 / 445 | **499 / 948** |
| The floor | 108 / 143 | | | 178 / 305 |

One block at one node takes 147 / 341. The long tail, from 90% to the last node, is 303 ms at the median.

| Mean ms on the path to that node | Half | 90% | Last |
|---|---|---|---|
| Acknowledgement | 16 | 16 | 16 |
| Waiting for the publication | 28 | 28 | 28 |
| Link delay (2.0 to 2.4 hops) | 40 | 48 | 46 |
| Waiting for a node's next read | 23 | 31 | 30 |
| From read to verified, all hops | 13 | 20 | 84 |
| From verified to sent | 9 | 12 | 10 |
| Hops between siblings | 5 | 9 | 85 |
| Causal gate | 4 | 5 | 14 |
| fsync, with the wait for it | 2 | 6 | 73 |
| Second holder, and the watch | 8 | 25 | 147 |

| ms per second | Median VM | p90 | The VM that was last most often |
|---|---|---|---|
| Computing: the node (a fifth each for signatures and system calls) | 330 | 387 | 172 |
| Computing: the load generator | 52 | 71 | 38 |
| Sending and disk: the packet tunnel and the kernel, as a remainder | 254 | | 117 |
| Withheld by the host | 27 | 127 | **614** |
| Idle | 305 | 418 | 62 |
| Beside those: in an fsync; the node's threads in the run queue | 83; 799 | 208; 1,111 | 284; 1,381 |

**The machines are busy.** A VM needs 0.64 core, against 0.34 under the floor. The last nodes are those whose hosts leave them less than that, and leaders of
the busiest members. They saturate, their ticks stretch to 60 ms with gaps of up to 600, and the barrier passes their delay on to siblings.

## Each lever

p50 / p99 in ms. One run per row.

| Set A | Median node | Last organization | Last node | Node CPU, ms/s |
|---|---|---|---|---|
| `e5fe6420`, three runs | 181-198 / 293-361 | 398-489 / 631-834 | 662-1,044 / 1,494-1,868 | 345-357 |
| Signature tables | 177 / 297 | 391 / 611 | 759 / 1,502 | 352 |
| A graph of diameter 2; routes still took 2.4 hops | 185 / 299 | 403 / 617 | 770 / 1,277 | 347 |
| `mesh.redundant_entry` | 191 / 320 | 421 / 796 | 967 / 2,095 | 378 |
| Tips 500 ms old | 165 / 268 | 419 / 663 | 723 / 1,312 | 349 |
| Ticks of 30 ms | 193 / 321 | 414 / 634 | 966 / 1,919 | 324 |
| No second holder (unsafe) | 144 / 243 | **236 / 439** | 505 / 2,161 | 321 |
| Three entries: each node takes its own copy | 276 / 403 | 489 / 749 | 1,465 / 5,054 | 354 |
| Three entries, no second holder | 171 / 337 | 223 / 396 | 1,235 / 8,447 | 335 |
| 0.1% loss between organizations | 172 / 254 | 350 / 543 | 778 / 1,346 | 354 |
| 1% loss | 212 / 394 | 479 / 807 | 954 / 2,046 | 352 |
| Floor | 117 / 205 | 242 / 753 | 305 / 824 | 149 |
| Floor, diameter 2, three entries | 111 / 192 | **126 / 203**; 153 / 338 at the second node | 366 / 1,218 | 150 |

| Set B | Median node | Last organization | Last node | Acknowledged | Node CPU |
|---|---|---|---|---|---|
| `e5fe6420`, two runs | 144 / 230; 145 / 226 | 246 / 386; 261 / 439 | 412 / 1,484; 499 / 948 | 12 / 58; 12 / 68 | 340; 330 |
| Pushed durable heads alone | 138 / 200 | 223 / 349 | 341 / 1,458 | 11 / 55 | 318 |
| All of [lean-path](lean-path.md) but spaced rounds | 125 / 205 | 189 / 323 | 305 / 645 | 12 / 80 | 266 |
| **All of it**, two runs | 123 / 193; 124 / 213 | 187 / 292; 191 / 340 | 338 / 996; 317 / 637 | 17 / 76; 17 / 100 | 256; 252 |
| Also diameter 2 and three entries | 141 / 249 | 168 / 295 | 343 / 625 | 20 / 112 | 266 |
| Floor | 108 / 143 | 163 / 273 | 178 / 305 | **3 / 25** | 135 |
| Floor, diameter 2, three entries | 106 / 142 | **122 / 154** | 159 / 367 | 3 / 21 | 139 |

## What follows

1. **Less work per node comes first.** No routing lever helped the busy product. The prototype cut CPU time and the last organization's latency by a quarter.
2. **The polled barrier was the largest single wait in the tail.** Pushing durable heads removes most of it, and keeps the promise.
3. **After that, the tail starts at the creator.** The prototype's publication p99 is 103 to 128 ms, and its acknowledgement p99 three to four times the floor's,
   which has no clients. Own appends are also the largest CPU cost that the floor avoids.
4. **Independent entries make the floor's last organization nearly immune to slow machines**, for three times the bytes between organizations and the same
   bytes per node. The product has not shown that gain yet.
5. Loss was within the noise of the VMs' stalls. Their packets are large, and the round trip is short.

## Mixed traffic (set A)

`mixed-165.json`: once erasures start, the acknowledgement p99 rises from about 140 to 280 ms, and over 1% of the erasures never finish. `searchAnswers` takes 44%
of six busy leaders' CPU time. `uneven-165.json`, with 15 million appends:

| | Limit | Measured |
|---|---|---|
| Longest visibility before the partition | 10 s | 36 s |
| Catch-up after the partition, last node | 6 s | 104 s. That node stored blocks, but its watch delivered nothing for 96 s |
| Catch-up after a burst of six times the peak | 20 s | 55 s |
| Acknowledgement p99 before the burst; longest | 100 ms; 3 s | 1.5 s; 25 s |
| Proof at the last node | 1.5 s | 15 s |

No check found a lost or duplicated record; the content audit covered a third of them.
