# 239: `RecordProposal` with an erased record's key had no `erased_id`

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A program could not tell that refusal from another, and the payments example exited at every start once an
  order was erased.
- **Cause.** Only `Append` added the error detail, and the Go client read it only from a batch's results.
- **Fix.** Both unary calls share one function for the error, the client turns the detail into an `ErasedKeyError`, and the
  example skips such an order.
- **Test.** endtoend `TestExampleContinuesAfterAnErasedOrder`.
- **Failed attempts.** None.
- **Cost.** None.
