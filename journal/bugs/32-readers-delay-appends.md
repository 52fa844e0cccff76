# 32: readers on one connection delay its appends (fixed in part)

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With 4,000 concurrent reads on one HTTP/2 connection to a node on one core, appends on that connection took
  about a second. Those on another connection did not.
- **Cause.** The server decodes a connection's requests in order, and it answered reads as fast as it decoded them. So the backlog
  stayed in the socket, ahead of each append, and never reached the read queue.
- **Fix.** While a connection has over 64 calls in progress, each step of its reads, the response included, first yields to the
  decoding of its input, at most 128 times. The backlog then waits in the node, where appends pass it. An append still waits for
  the decoding of a burst that was sent before it.
- **Test.** admission `TestReadsOfAConnectionYieldToItsInputWithoutStarving`; the tester's script, whose median fell from about
  1,000 to about 50 ms.
- **Failed attempts.** Holding back only the start of a read left a median of 240 to 590 ms, since most of its work follows later.
  Yielding while new calls arrive changed nothing. A threshold of 512 calls took a second to be reached, and 1,024 yields cost a
  third of the read rate.
- **Cost.** None was visible in the script's read rate.
- **What remains.** The script's p99 is the decoding of its first 4,000 requests, which is near its limit of 500 ms. Beside other
  work it was 430 to 1,450 ms, and most runs failed. Its read rate fell from about 50,000 to 32,000 per run after the fix of 340
  had landed; the cause is not established.
