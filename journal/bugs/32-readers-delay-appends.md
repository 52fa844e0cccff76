# 32: readers on one connection delay its appends (open)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With 4,000 concurrent reads on one HTTP/2 connection to a node on one core, appends on that connection take
  about a second. Those on another connection do not.
- **Cause.** The server decodes a connection's requests in order, and the read queue starts only after that. A trace showed unread
  input on the socket at 96% of its samples, so an append waits behind the reads that were sent before it.
- **Fix.** None. The Go client limits its concurrent reads, and docs/api.md tells other clients to do so, or to append on another
  connection.
- **Test.** None; it would have to time speed.
- **Failed attempts.** Holding a connection's reads back while its socket had unread input, to move the backlog into the read
  queue. On a very busy machine, the median of the shared connection fell from 692-2,165 ms (5 runs) to 343-532 ms (3 runs), but
  its p99 stayed at 607-1,130 ms, above the limit of 500 ms. The median of other connections rose from 16-82 ms to 27-120 ms.
  Probably the decoding of 4,000 requests alone takes that long. Refusing reads beyond a few hundred per connection was not tried:
  a refusal needs the same decoding.
- **Cost.** None.
