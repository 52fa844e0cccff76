# 182: with a slow PKCS #11 token, `lace import` never ended

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** At 20 ms per signature, each batch of 256 lines was committed but answered `unavailable`, at every attempt
  and in every run.
- **Cause.** The receipts of a batch took longer than a request's 5 s, and the node went on signing for requests that had expired.
- **Fix.** The import starts with 16 records in progress, and adapts that window to a latency of 1 to 2 s. The node stops signing
  for an expired request.
- **Test.** importer `TestImportKeepsPaceWithASlowSigner`; sequencer `TestSigningStopsAtTheTimeoutOfItsBatch`.
- **Failed attempts.** Halving the batch after a failure was dropped: it starts only after the client's retries, which overload
  the token for 10 s.
- **Cost.** About seven more round trips at the start of an import. Where a round trip takes over 1 s, only 16 records are in
  progress. Another client's batch still has to fit the token's speed.
