# 135: one node's hanging fsync hung every approval

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** While fsync hung on node 0, `lace approve`, `reject` and `decisions import` printed nothing for 60 s, beside
  two ready nodes.
- **Cause.** The node synced its access log without a timeout, before the own chain could refuse the call. The client left an
  unready node only in calls without a `wait`, and every verdict has one.
- **Fix.** Each write and fsync of the access log has a timeout of 5 s. From then until it returns, the log refuses calls at once
  and the node is unready. In the client, one monitor covers every attempt, unary or streaming, hedged or not: after
  `failover_timeout` without a response, it leaves a node that is not ready while another is.
- **Test.** accesslog `TestCallsEndWhileTheDiskHangsAndResumeAfterwards`; client `TestEveryMethodLeavesANodeWhoseDiskHangs`, which
  finds the methods by reflection.
- **Failed attempts.** None. A handler's own reads were left without a timeout; see bug 340.
- **Cost.** One goroutine per entry of the access log. An idle watch asks for its node's health up to four times a second.
