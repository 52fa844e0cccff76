# 158: the client stored a buffer's later content, long after its append had timed out

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** On a slow link, appends ended at their deadline, and the application reused the buffers 5 s later. Half of
  the records then held the later bytes.
- **Cause.** The records stayed in the stream's queue, and were encoded when their turn came.
- **Fix.** A call that ends while its batch is unsent leaves copies of its records there.
- **Test.** client `TestAbandonedAppendNoLongerReadsItsRequest`.
- **Failed attempts.** None.
- **Cost.** One copy per abandoned record. It is still sent.
