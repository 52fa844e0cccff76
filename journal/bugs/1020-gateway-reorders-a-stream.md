# 1020: a stream of appends through the gateway lost its order without any failure

- **Found by** CI: `TestGatewayServesTheAPIWithEachCallersToken`, under the race detector on a loaded machine, got sequence 199 for the batch after the one with 201.
- **Cause.** The gateway pipelined the ordered batches, and its client repeated a refused one behind those that the node had accepted since. With each failed attempt printed, 3 of 12 such runs lost the order.
  Each of them had 12 to 18 refusals, all from a node that was "waiting for the application of the committed log", which a backlog of large records causes. The eight runs without a refusal passed.
- **Wrong guess.** That a leader hint or a hedge had moved the stream to another node. That was possible too, so an ordered batch of the client now follows an unanswered one to its node
  (`TestOrderedBatchFollowsAnUnansweredOneToItsNode`). The test failed again with only that.
- **Fix.** A stream has one ordered call in progress, and the batches that arrive meanwhile share the next.
- **Test.** gateway `TestStreamKeepsItsOrderBehindARefusedBatchAndMergesWhatHasWaited`. With pipelining, its node stores the first record last.
- **Cost.** See [the gateway's figures](../gateway.md#ordered-streams). The first fix did not merge, and was up to 90 times slower.
