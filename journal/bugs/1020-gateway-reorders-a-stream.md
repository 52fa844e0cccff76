# 1020: a stream of appends through the gateway lost its order without any failure

- **Found by** CI: `TestGatewayServesTheAPIWithEachCallersToken`, under the race detector on a loaded machine, got sequence 199 for the batch after the one with 201.
- **Cause.** `StartBatchAppend` sent each batch to the client's preferred node. A leader hint, or the hedge of an unrelated append, changes that node while earlier batches are
  still on the old one's stream. The log does not say which of the two happened.
- **Fix.** An ordered batch follows the previous one to its node until that has its answer.
- **Test.** client `TestOrderedBatchFollowsAnUnansweredOneToItsNode`, which fails without the fix.
- **Cost.** A stream that always has a batch in progress stays at a slower node, until that fails or is not ready. A batch that must be repeated can still be overtaken.
- **That was not the whole cause.** The test failed again with that fix. The log shows no election; a batch that the client repeated is the likely reason, but was not observed.
  The gateway now sends a stream's ordered records one batch at a time, which no repetition can reorder. That costs a round trip per ordered batch, and was not timed. Independent records still overlap.
