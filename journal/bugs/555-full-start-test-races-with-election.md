# 555: a test of a start on a full disk failed if the siblings held an election meanwhile

- **Found by** a model that develops the project, by reading the test.
- **How it showed.** With an election forced while the node was down, `TestNodeStartsAfterAnotherProgramHasTakenTheReserve` waited in vain for readiness.
- **Cause.** The test, not the product. An election adds an entry to the own chain's log, and a node without space for it is not ready.
- **Fix.** On the full disk the node must be ready or wait for that space, which it can only do once it is open and linked. It must then be ready once space is freed.
- **Test.** The same test. It passes with the forced election, and still fails without the reserve for a start.
- **Failed attempts.** None.
- **Cost.** None.
