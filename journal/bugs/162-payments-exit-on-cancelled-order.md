# 162: one cancelled order stopped the payments example for good

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** An operator cancelled an approved order while the payer was down. The payer then exited at every start, and
  booked nothing that the payee had booked.
- **Cause.** The watch replays the change to `approved`, and a commit of a cancelled proposal is `already_exists`, which the
  example did not expect.
- **Fix.** That error means that the decision is closed. The payer also repeats a closing that is `unavailable`, and at its start
  closes the answered orders that its cursor has passed.
- **Test.** endtoend `TestExampleContinuesAfterACancelledOrder` and `TestExampleCommitsAnApprovalThatItsCursorHasPassed`.
- **Failed attempts.** None.
- **Cost.** One list of decisions per start.
