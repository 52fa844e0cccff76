# 572: a repeated proposal conflicted with its original after a readmission

- **Found by** a model acting as tester.
- **Symptom.** The identical `RecordProposal`, with a party's name and an idempotency key, was `already_exists` once that party had been admitted again.
  The payments example, which repeats its orders at each start, then exited at every start. A repeated supersession failed likewise, and
  `ListVerdicts` denied that the name was a party.
- **Cause.** The name was resolved again, to another ID, before the request was compared with its original.
- **Fix.** A retry takes the original's parties if each is the requested ID or has the requested name. That includes the time in which a name is ambiguous,
  because the predecessor is not yet revoked. In `ListVerdicts` a name means the member of that name that may answer the proposal.
- **Tests.** `TestProposalByNameIsRepeatedAfterAReadmission`, `TestAwaitedNameMeansThePartyOfTheProposal`.
- **Cost.** A proposal to an ambiguous name reads its key before it is refused, and leaves `propose_failed` in the access log.
