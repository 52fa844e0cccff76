# 574: an amendment that `submit` had refused took effect, and voided an admission

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** A node that was cut off stored an outdated change of governors, and answered `unavailable`. The next node
  answered `invalid_argument`, and the command showed only that. After the cut, the change voided an admission at all nodes.
- **Cause.** A node took a sibling's updates only before a refusal. The client did not count `SubmitUpdate` and `RotateSigningKey`
  among the writes whose earlier attempt may be stored.
- **Fix.** The node takes them before every submission, and stores nothing without them. A node may need the update to get links
  if it has not recovered since its start, its pin is outvoted, or its roster does not verify its certificate. It then still
  stores it, and the client reports a later refusal as `unavailable`.
- **Test.** apiserver `TestLaggingNodeAcceptsNoAmendmentThatVoidsASiblings`, client
  `TestRefusalAfterAnUncertainAttemptIsUnavailable`.
- **Failed attempts.** The first fix ignored the certificate. Another tester dropped the sibling links during a root key's
  replacement, and all three nodes refused the amendment that they needed (593).
- **Cost.** A round trip to a sibling per submission. Any other node that has lost both siblings takes an update only after a
  restart.
- **What remains.** A node that is cut off and still recovering stores an outdated change of governors, which voids its siblings'
  admission. `recovering_node_voids_siblings_admission.py` reproduces that with a fake replica and real rosters.
