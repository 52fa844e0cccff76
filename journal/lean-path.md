# A leaner live path (prototype)

Three one-core nodes among simulated members ran the stream of `steady-165.json`, with 380 own appends/s. Figures are per node and second,
over 10 s. The machine was shared: the baseline took 266 to 323 CPU ms/s, so **differences under 30 are noise**. The prototype is in `experiments/lean-path/live-path.patch`, and time-on-495-machines.md has its runs on VMs.

## Counts

The floor ran locally with 63 nodes, unpaced rounds and no signatures.

| | Product | Combined (below) | Floor |
|---|---|---|---|
| Writes to peers; siblings; Raft links | 384; 333; 452 | 388; 183; 206 | 785 in all |
| TCP segments between nodes | 1,478 | 970 | 699 (median node) |
| Context switches | 4,520 | 890 | 1,270 |
| System calls | 9,150 | 5,370 | 3,000, without clock reads |
| `read`; `write`; polls | 2,130; 1,440; 1,540 | 1,370; 915; 1,110 | 744; 785; 615 |
| `futex`; `nanosleep`; `stat` | 1,420; 955; 826 | 95; 85; 368 | 0; 97; 0 |
| fsyncs: graph; own log | 51; 204 | 51; 71 | 313 in all |
| Loop wake-ups: timers; posts | 263; 1,234 | 212; 596 | |
| Allocations | 79,000 (24 MB) | 57,000 | Not counted |

Messages: 2,680 `Range`, 430 `Tick`, 87 advertisements, 190 `HolderQuery` and `HolderAnswer`, 400 `Raft`, 195 Raft `Progress`, 120 `AppliedState`, 70 pointer queries and answers.

## Ablation

Two runs each. The last column is from profiles of six nodes among 495 VMs.

| Removed | CPU ms/s | Other effect | On VMs, ms/s |
|---|---|---|---|
| Nothing | 278 | | 329 |
| **Own appends** | **208** | Half the context switches, 435 writes, 200 fsyncs | |
| Second-holder polling | 284 | 220 sibling writes | 13 |
| The watch, except once per second | 259 | The same 220 writes | 10 |
| Reference index | 258 | | 9 |
| Quotas, most of the time budget | 275 | | 9 |
| 80% of advertisements and maintenance | 276 | No packet: they share the tick's | 6 |
| The wait between the phases | 304 | Visibility +28 ms; 410 **more** sibling writes | |
| Signatures of ranges from siblings (unsafe) | 227 | | |

## Each change

Switches are `LACE_LEAN_<NAME>`. Visibility is p50 / p99 in ms at the last node, with two nodes throttled to 0.4 (two runs each).

| Switch | Change | CPU ms/s (runs) | Own gain | Visibility |
|---|---|---|---|---|
| Baseline | | 291 (8) | | 164 / 255 |
| `PUSH=1` | Each fsync sends `DurableHeads`. The frontier watch sends the intersection of own and siblings' heads | 298 (3) | Sibling writes 333 → 208 | |
| Also `LAZY_PUSH=1` | A push that nobody awaits joins the next frame | 285 (2) | → 178 | 147 / 226 |
| `ONE_THREAD=1` | `GOMAXPROCS=1`; fsync through Linux AIO and the poller | 262 (4) | Context switches → 2,340 | |
| `MONITOR=1` | 10 ms timer slack for the runtime's monitor thread, unprivileged | 296 (4) | → 3,330 | |
| Both | | 247 (2) | → 1,280 | 160 / 247 |
| `FORWARD=1` | Forward, then verify one batch | 291 (3) | Crossing an organization 3.3 → 0.8 ms; throttled 15 → 11 | 159 / 251 |
| `ROUND_MS=10` | Minimum spacing of Raft rounds | 250 (3) | Own fsyncs 204 → 72, writes 452 → 207. **Acknowledgement p50 4 → 10 ms** | |
| `ALIGN=1` | Publish directly after a round | 280 (3) | Own blocks' p50 44 → 39 ms with 10 ms rounds, 52 → 42 with 20; otherwise untested | |
| **Combined** | All above | **209** (5) | | **147 / 231** |
| Without `ROUND_MS` | | 239 (2) | | |
| `TICKS_PER_SYNC=2` | | 293 (2) | **Rejected:** 25 fewer fsyncs, visibility +10 ms | |
| `LEAF_MS=16` | A slow node sheds its relaying | | **No clear gain** at share 0.12 | |

With one node throttled, the combination gave 129 / 206 against 138 / 225. Unthrottled, it gained 3 ms.

Not built: an arena (the allocator takes 10 ms/s in the combination); larger index batches and fewer advertisements (see the ablation);
Raft inside the tick's packet or fsync (acknowledgements would wait for ticks).

## Unsafe or unfinished

With the combination, `power-faults.json`, `node-faults.json` and a workload with forgeries and forks pass. No new tests exist.

- **Two new message types** need a new ALPN version.
- **`FORWARD`**: an invalid range marked as unverified closes no link. Its sender's ranges are verified first for ten minutes, and subscribers' cursors are rewound.
  One forgery can so end early forwarding along a whole tree. The adversary does not yet send marked ranges.
  Maintenance must follow the verification, or it starts false repairs.
- **`PUSH`** keeps its state per link, confirms only by hash, and falls back to queries. Any fork disables it. Its interplay with pairing needs review.
- **`ONE_THREAD`**: appends wait for a whole tick, and for pack verification. Catch-up is unmeasured.
- **`ROUND_MS`** also limits a sequential client. With two throttled nodes, the combination's acknowledgement p50 was 22 ms against 11.
- **`ALIGN`** panics in a sequencer test, whose fixture lacks `GetProcessingDelay`.

## What remains

The combination's profile, in ms/s: signatures 59, commit 15, hashing 10, links 25, sequencer 14, index 6, scheduler 6.
Next: 106 pointer queries/s with their own packets; two packets per Raft round and direction; four `stat` calls per own fsync; a second `read` per wake-up.
