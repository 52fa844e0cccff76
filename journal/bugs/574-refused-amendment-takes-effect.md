# 574: an amendment that `submit` had refused took effect, and voided an admission

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node that was cut off stored an outdated change of governors, and answered `unavailable`. The next node
  answered `invalid_argument`, and the command showed only that. After the cut, the change voided an admission at all nodes.
- **Cause.** A node took a sibling's updates only before a refusal. The client did not count `SubmitUpdate` and `RotateSigningKey`
  among the writes whose earlier attempt may be stored.
- **Fix.** The node takes them before every submission, and stores nothing without them. A node that has not recovered since its
  start, or whose pin is outvoted, may need the update to get links, so it still stores it. The client then reports a later
  refusal as `unavailable`.
- **Test.** apiserver `TestLaggingNodeAcceptsNoAmendmentThatVoidsASiblings`, client
  `TestRefusalAfterAnUncertainAttemptIsUnavailable`.
- **Failed attempts.** None.
- **Cost.** A round trip to a sibling per submission. A running node that has lost both siblings takes an update only after a
  restart.
