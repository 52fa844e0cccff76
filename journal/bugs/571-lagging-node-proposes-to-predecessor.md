# 571: a lagging node proposed to the revoked predecessor of a name

- **Found by** a model acting as tester.
- **Symptom.** A follower that was paused during a readmission stored 8 of 8 proposals to that name with the revoked ID as their party, after
  its organization had acknowledged both amendments. The successor could not answer them.
- **Cause.** A node asked a sibling for its roster only if a name was unknown, although a known name can change its meaning too.
- **Fix.** The names in a rule and in `ListVerdicts` are resolved after the barrier for documents. The other calls that take a name already passed it,
  except `OverrideRecovery`, which must work without a sibling.
- **Tests.** `TestLaggingNodeProposesToTheSuccessorThatASiblingKnows`, `TestAwaitedNameMeansThePartyOfTheProposal`.
- **Cost.** A round trip to a sibling for each such call with a name. Like a verdict, a proposal by name is `unavailable` at a node that cannot pass the barrier.
  Calls with member IDs are unchanged.
