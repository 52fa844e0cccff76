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

The last figure misses 512 MiB. An export is one message, which exists two or three times while it is encoded. The cure is a streamed export.

With all loads at once little work gets done, because stalled streams hold the request budget for 5 s each and thousands of refusals a second
take the CPU. A well-behaved client's appends all succeeded, the slowest in 1.2 s; in an earlier run with JSON loads one took 5.2 s.

`appendbench -clients 256` on ten busy cores gave 25,219 to 41,051 appends/s before and 31,791 to 40,824 after, in six alternating runs each.

## Wrong guesses

- Every load above had at most eight callers per connection. With 24 large uploads on one connection, the waiting ones filled its window and
  stalled those that had been admitted. A later review found that, and commit 70c5f8c fixed it.
- Connect takes a buffer from its pool before it waits for a message, and the pool keeps buffers of up to 8 MiB. Idle streams therefore
  collected the large ones: 125 MB. The server now waits for a message's length first.
- The accept loop first waited only for a slot among the refused connections, and so stayed blocked after the load had ended.
- Reserving a record after reading it bounded memory, but 560 concurrent reads of 4 MiB kept the sequencer busy past its 5 s timeout. Now 32 are read at a time.
