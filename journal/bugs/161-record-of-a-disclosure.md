# 161 and 168: reads of a decision depended on how its proposal was named

- **Found by** a model acting as tester.
- **Symptom.** `GetDecision` with a disclosure left `record_id` empty, so an application that erases it left the terms on disk (161).
  `ListVerdicts` by ID opened the kept terms without an entry in the access log (168).
- **Cause.** The record was known only if the terms had been read from it, and each call logged that read by itself.
- **Fix.** `GetDecision` finds the record by its idempotency key, which needs no stored states. The function that reads kept terms for a caller logs them.
- **Tests.** `TestDecisionByDisclosureNamesItsRecord`, `TestListOfVerdictsByIDIsLogged`.
- **Failed attempts.** None.
- **Cost.** With a disclosure and `read_content`, `GetDecision` takes one to five reads of the own chain, and needs its quorum.
