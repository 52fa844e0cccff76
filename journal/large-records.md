# Large records, and 20,000 appends per second

## Large records

Ten records of 4 MiB per second raised the p99 of small appends to over 200 ms, and one such record on a link of 10 Mbit/s deposed the leader.
The content was part of an ordered entry, of one lane of the link, and of one stream of the client. The target was 50 ms.

| Option | Verdict |
|---|---|
| Content files beside the log, and a digest in the entry | It also takes the write out of the log. But it is a new format, with a second fsync, and erasure, repair and backup would each need a second path |
| **Staging: the content crosses the bulk lane first, and the follower joins it to its entry in memory** | Only the wire changes. A sibling of protocol 4 gets whole entries |

The leader proposes once one follower has the content. Other requests pass it meanwhile, except later batches of its stream. A transfer that has started
outlives its request, or a retry on a slow link would never find its record. The Go client sends large calls on a second stream, to the leader.

`large-4m-10-rtt0.json` with [100 small appends/s beside it](experiments/append-path/append-beside), one-core nodes, tmpfs:

| Small appends' p99, ms | Shared machine | Quiet VM |
|---|---|---|
| `e5fe6420` | 273 | |
| Staging, fewer copies, the second stream, one thread | 50, 54, 57, 63, 224 | |
| With two threads | 158 | |
| Transfers and ticks [yield to the poller](append-path.md) | 49, 39 | |
| Also 16 MiB in flight per follower, rejected | 55, 40 | |
| Also the hashing and the receiver yield | 61, 34 | 35, 24, 23 |
| **Now**, with the spacing of busy nodes | | **43, 34, 31** |

Staging alone gained little on loopback, where the transfer is CPU time: 35 and 43 → 43 and 27 ms without other load. It is for slow links: at 10 Mbit/s the
record takes 7.6 s with no election, and small appends stay under 0.35 s. In simulation they take under 100 ms beside a transfer of 500 ms.

A record still costs the leader 40 ms, a quarter of it in a dozen copies: the RPC library's growing buffer, protobuf, the content, the frame, the entry, Raft's clone and the log.
**Its write and fsync are still in the ordered log**, so a disk of 125 MB/s adds 33 ms to the appends behind it. That was not measured.

A staged record is an entry by itself, so at first eight of them filled the window of uncommitted entries. An entry that cannot grow now has a window of 64.

The first version gave up on a follower's receipt after a timeout, and so sent the entry before its content on a slow simulated link. The follower now answers in every state.

## 20,000 appends per second

`hub-real-20000.json`, three runs on the quiet VM. The leader stays in all.

| | Before the new filters and the spacing of busy nodes | Now |
|---|---|---|
| Leader's cores | 0.90, 0.92, 0.94 | 0.89, 0.85, 0.89 |
| Acknowledgement p99, ms | 151, 155, 184 | 165, 106, 135 |
| Visibility p99 at the last node, ms (300) | 328, 313, 343 | **316**, 260, **343** |

The slowest blocks spent 120 ms at the leader between their fsync and the watch, whose goroutine queued behind the backlog of signing jobs. Now only one job per core is
runnable. Alternating runs on the shared machine, at a load average of 45 to 55: visibility p99 1,571, 421 and 374 ms → 1,919, **260 and 266**; acknowledgement p99 1,093, 316 and 467 →
2,656, 285 and 172. The first pair did not keep up with the rate. It was not repeated on the quiet VM.

Receipts take 37% of the leader. Each is a signature on its own block, which programs verify, so one per batch is a choice of the caller: `omit_signature`, which
`lace import` uses. The benchmark does not. An import of 300,000 records of 250 bytes into one-core nodes took 15.6, 13.6 and 14.1 s with every signature, and
**8.7, 7.9 and 8.5 s** with one per batch (alternating, tmpfs).

### The key table ends this rate within minutes

`BenchmarkNewKey`, µs per unused idempotency key, on one core:

| Stored keys | Lookup | Checkpoint |
|---|---|---|
| 1 million | 3.7; **1.2** with filters of 64 bits that follow a full run | 3 to 5 |
| 4 million | 9.6 | 9.4 |
| 16 million | 16.3 | 13.8 |

The rest of an append is about 30 µs, and a core has 40 for it at this rate. Beyond 2.8 million keys, or 140 s, a table has no filter, and a checkpoint rewrites a page of 4 KiB
per key. **So the rate holds for about three minutes, and falls to 13,000/s by 16 million keys** (computed). Sorted runs with filters would fix both, in a new file format.
