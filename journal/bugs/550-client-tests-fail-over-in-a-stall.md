# 550: tests failed when a stall made the client fail over or a node answer `unavailable`

- **Found by** the models that develop the project, which paused each test's whole process tree for 1 to 2 s at random moments.
- **How it showed.** `lace reload` failed with a dial timeout in two end-to-end tests, and four failed with `unavailable` from one node.
  In the client's `TestConcurrentCallersGetTheirOwnResults` a refusal became `unavailable`. Five set-ups of known issues had the same flaw, but were not seen to fail.
- **Cause.** The tests, not the product. They ran commands with the default failover timeout of 500 ms, and took a ready node's first
  answer for final, although a node answers `unavailable` while its siblings are silent. The client's test also killed a node beside
  the calls whose refusal it checks.
- **Fix.** The tests' profiles and clients have a longer failover timeout unless they test failover. A read that must succeed at one node
  uses a client with only that endpoint, which repeats the call after `unavailable` and after nothing else.
- **Test.** The same tests under the same pauses.
- **Failed attempts.** At first no test used the client's default any more, as a model acting as tester showed by mutation. The tests of failover now do.
- **Cost.** None.
