# 182: with a slow PKCS #11 token, `lace import` never ended

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** At 20 ms per signature, each batch of 256 lines was committed but answered `unavailable`, at every attempt
  and in every run.
- **Cause.** The receipts of a batch took longer than a request's 5 s, and the node went on signing for requests that had expired.
- **Fix.** The import starts with 16 records in progress, and adapts that window to a latency of 1 to 2 s. The node stops signing
  for an expired request. Any other client's batch still failed for ever, so a committed batch now gets another 5 s for as long as
  it has had a signature in the last 5 s, its caller waits, and the node may sign. A batch takes one job at a token, so that
  single appends and publication take turns with it, and a job that times out before its turn takes no signature.
- **Test.** importer `TestImportKeepsPaceWithASlowSigner`; sequencer `TestSigningStopsAtTheTimeoutOfItsBatch`,
  `TestBatchOutlivesItsTimeoutWhileItsReceiptsAreSigned`, `TestBatchesThatTimeOutInTheQueueOfATokenTakeNoSignature`.
- **Failed attempts.** Halving the batch after a failure was dropped: it starts only after the client's retries, which overload
  the token for 10 s. Not built: answering the signed receipts at the timeout, which never completes a client that repeats the
  whole batch. Renewing only after 16 signatures failed all of 16 concurrent batches, which each got 12.
- **Cost.** About seven more round trips at the start of an import. Where a round trip takes over 1 s, only 16 records are in
  progress. An append can take over 5 s.
