# 554: the API's tests depended on the speed of the disk, and one on the order of two timers

- **Found by** the models that develop the project, under load and with pauses of the test process of 1 to 2 s.
- **How it showed.** A call once ended with the access log's timeout of 5 s under the race detector; that was not reproduced.
  After a pause, `TestBlockedResponseEndsItsConnectionOnlyForAWriteOrAStop` read a response that it expected to be reset.
- **Cause.** The tests, not the product. Probably, for the first: apiserver's fixture synced its access log to the real disk, where an
  fsync took 1.3 s beside other tests. In the second, a pause ended the test's wait of 6 s together with the node's deadline of 5 s.
- **Fix.** The fixture uses a simulated disk, as it did for the graph. The wait counts a pause as one step of 100 ms.
- **Test.** The same tests under the same pauses.
- **Failed attempts.** None.
- **Cost.** None. The tests of `node` and `endtoend` still run these files on the real disk.
