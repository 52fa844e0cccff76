# A page is reserved before it is filled

The API learned a response's size by building it. Under load it discarded the response, waited for that much memory and built it
again, with a sampling rule to limit the waste. Pages were bounded by count, so blocks with 64 references made one of 12 MB, and
sixty watches that read steadily held the whole budget and were refused in turn.

A page now has a capacity before any block is read: the minimum that the call waits for, extended to 1 MiB from a pool for which
nobody waits. A stream owns its minimum of 64 KiB, so it is never refused. Upper bounds on each block's encoding fill the page.

- One pool for pages and records was rejected: a client that processes a page for three seconds looks stalled, and a large read
  would evict it.
- A fixed reservation for own records was rejected: one record can have 5 MiB, so each read of 1 KiB would reserve that.
  `GetContent` still reads a record twice if it has to wait for memory.
- Lowering the payload limit to fit gRPC's 4 MiB would have broken HTTP and Go clients for no gain. Only gRPC appends are limited.

## CPU time

Three alternating runs on one core of a shared machine. The figures include the benchmark's client and its store.

| | Before | After |
|---|---|---|
| `BenchmarkWatch`, ns per block: binary pages encoded from the headers | 4,208, 4,284, 3,978 | 3,018, 3,082, 2,874 |
| The same, and recycled page buffers | 3,914, 4,537, 4,187 | 2,610, 2,754, 2,469 |
| Its allocations per block | 9.2 | 1.1 |
| `BenchmarkAppend/stream`, µs: one hash of the token per stream | 50, 48, 51 | 39, 47, 46 |

In a profile of `lacebench relay`, the API was 15% of the leader's time. The handlers were a third of that, and the rest was
net/http's goroutines and their system calls, which a handler cannot avoid.

## Access log

A search read the whole log, 256 MiB per page. With a hash index per sealed segment, `BenchmarkSearch` takes 0.52 ms at 300,000
entries and 0.61 ms at 3 million. One index for the whole log was rejected, because operators move segments away.
