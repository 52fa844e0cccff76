# 419: refused reads starved the admitted ones

- **Found by** a model that acted as a tester, on real processes. The fix of bug 32 had caused it.
- **How it showed.** With 8,000 reads in progress on one connection, each repeated when refused, a node on one core answered 155
  per second in place of 2,900.
- **Cause.** The socket was never drained, so each queued read waited its own 10 ms in turn.
- **Fix.** The waits of a connection have a budget of 1 s, which refills by a third of the time that passes.
- **Test.** admission `TestReadsOfAConnectionYieldToItsInputWithoutStarving`.
- **Failed attempts.** Not built: a timeout from each read's arrival. A full queue is always older than any useful one, so the
  backlog would return to the socket.
- **Cost.** Beside endless input, appends wait for it again.
