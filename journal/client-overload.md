# Bound a node's memory under client overload

## Problem

512 connections that each sent 1 MB batches took a node to 1.6 GiB. A budget for request bodies had not helped, because most of the
memory was in use before a handler read anything. The live heap was 555 MB, which the collector's default lets double:

| Holder | MB |
|---|---|
| The HTTP/2 framer's read buffer, which grows to the largest frame that a connection has seen and never shrinks | 249 |
| Connect's message buffers | 107 |
| HTTP/2 receive windows, the original suspect | 69 |

Reading the code showed four more holes. `StreamAppend` bypassed the budget. Responses had none, so each slow reader kept a page or a
4 MiB record. Two bytes encode an empty record, so 16 MiB could decode to over 1 GB (calculated). A watch kept its scanner's largest buffers for good.

## Options

| Option | Outcome |
|---|---|
| 64 KiB windows for all connections | Rejected by arithmetic: 32 MB/s at a 2 ms round trip, less than one busy client sends |
| **1 MiB windows for 16 connections, 64 KiB for 1,008** | `net/http` configures windows per server, so one listener feeds several servers |
| Refuse at once when a budget is used | Kept for responses of unary calls, which would otherwise wait with their memory |
| **Wait in order for 1 to 3 s, before reading** | A waiting request holds only its flow-control window |
| Evict by the age of a reservation | Written first, and dropped unmeasured: three slow downloads would evict each other forever |
| **Evict without progress, only while another call waits** | A slow reader is never disturbed on a node that has room |
| **Soft memory limit in the runtime** | The peak follows the limit instead of twice the live heap. With every load at once the collector took a third to a half of the CPU time |

## Results

`feature-timing -mode overload` ([source](experiments/feature-timing/overload.go)) against node 0 of a devnet with two-core nodes, on a
busy 32-core VM. Peak resident memory, one run each. A peak near 431 MiB is the soft limit; the live heap with all loads was about 210 MB.

| Load | MiB |
|---|---|
| 512 connections of 1 MB batches, before | 1,580 |
| The same, after | 430 |
| 2,000 connections with two such callers each | 429 |
| 512 append streams that read no results | 431 |
| 512 watches that stop reading | 344 |
| 512 callers of 10,000-block pages; of a 4 MiB record | 346; 310 |
| 1,200 connections with eight waiting calls each | 324 |
| All of these at once on 960 connections | 431 |
| Exports of 64 MiB alone, gRPC; JSON | 421; 487 (504; 502 before they were encoded piecewise) |
| All loads and those exports, gRPC; JSON | 503; **596** |

The last figure missed 512 MiB. An export was one message, which existed two or three times while it was encoded; see [below](#streamed-exports-and-quotas).

With all loads at once little work gets done, because stalled streams held the request budget for 5 s each and thousands of refusals a second
took the CPU. A well-behaved client's appends all succeeded, the slowest in 1.2 s; in an earlier run with JSON loads one took 5.2 s.

`appendbench -clients 256` on ten busy cores gave 25,219 to 41,051 appends/s before and 31,791 to 40,824 after, in six alternating runs each.

## Streamed exports and quotas

A review found more faults by reading. A test reproduced each before it was fixed (`stall_test.go`, `export_test.go` in `apiserver`).

| Fault | Cause | Fix |
|---|---|---|
| Two slow exports evicted each other until one stopped retrying | One export ran at a time, and building it counted as no progress | An export streams 64 KiB chunks and reserves one page of records. It has no budget of its own |
| 128 stalled streams got small appends refused | 128 × 64 KiB is the pool for small calls, which evicted nobody | Each call has a quota outside the pools, and both pools evict |
| Stalled watches made a small list fail after 10 s | A watch kept one of the four page slots while it waited for memory | It drops the page and the slot, waits, and reads the page again |
| A lone append stream got `unavailable` | Its window admits more than the budgets hold. It then waited for itself with a timeout, and could evict itself | It waits for its own batches without a timeout. A batch returns its encoded bytes when the sequencer has answered |

| Option for exports | Outcome |
|---|---|
| Build in memory, and stream only the encoding | Keeps 64 MiB per export, so one slow reader still excludes all others |
| Spool to a file | Puts content on disk where erasure does not reach it |
| **Write while reading** | Erasures follow disclosures in the file, so the span with erased records is read twice. The file may have 256 MiB, which admits 100,000 records of 1 KiB |

Peak MiB of node 0, in three alternating runs on eight cores shared with other work. "After" includes the [faster JSON pages](api-calls.md).

| Load, in JSON | Before | After |
|---|---|---|
| Exports of 60 MiB on one connection | 430, 392, 409 | 137, 130, 138 |
| The same beside all loads on 960 connections | 502, 519, 561 | 433, 434, 434 |
| 512 connections of such exports, one run | | 365; none finished in 12 s, since they take turns |

Beside all loads, 1 export finished before and 6 after, and one more was refused. The slowest well-behaved append took 0.6 to 0.8 s before, with node 0 a
follower; after, it took 0.7 s with node 0 a follower, and 1.7 and 4.4 s with node 0 the leader. An earlier run of the old code with node 0 the leader had 3.9 s.
The budgets share memory, not CPU time. A call that the saturated node itself keeps from sending for 2 s can still be evicted.

`appendbench` in five alternating runs gave 23,395 to 25,619 appends/s before and 23,430 to 26,091 after, at 62 to 64 µs of the busiest node's CPU per append in both.

## Wrong guesses

- Every load above had at most eight callers per connection. With 24 large uploads on one connection, the waiting ones filled its window and
  stalled those that had been admitted. A later review found that, and commit 70c5f8c fixed it.
- Connect takes a buffer from its pool before it waits for a message, and the pool keeps buffers of up to 8 MiB. Idle streams therefore
  collected the large ones: 125 MB. The server now waits for a message's length first.
- The accept loop first waited only for a slot among the refused connections, and so stayed blocked after the load had ended.
- Reserving a record after reading it bounded memory, but 560 concurrent reads of 4 MiB kept the sequencer busy past its 5 s timeout. Now 32 are read at a time.
- Dropping a page to wait for its memory first meant building 10,000 blocks for nothing, and fewer batches and content reads seemed to succeed under
  overload. A call now reads 256 blocks and extrapolates if others already wait. That did not visibly help; a profile then showed a third of the CPU in JSON encoding.
