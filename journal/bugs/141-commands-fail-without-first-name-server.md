# 141: commands failed while the first name server was down

- **Found by** a model that acted as a tester, on real processes. The second release did not have it.
- **How it showed.** `lace append` and `lace status` failed with "answers no call and no health check", although the second name
  server answered after 5 s.
- **Cause.** The client's health checks waited for the same lookup as its calls, and took that for a silent node.
- **Fix.** It does not probe a node whose name it has yet to resolve.
- **Test.** client `TestCallWaitsForASlowNameServer`.
- **Failed attempts.** None.
- **Cost.** A name that never resolves holds a call for the resolver's timeout, at most 30 s.
