# 106: the access log linked an erased commit to its proposal

- **Found by** a model acting as tester.
- **Symptom.** After `lace export ID --parts terms` and the erasure of both records, one `export` entry still had both IDs. A
  cancellation is never in that entry, so it gave the outcome too.
- **Cause.** The export opens the own commit, which names the approvals, and logged every record that it opened.
- **Fix.** The entry names only the proposal, and stands for its commit too. An interval no longer opens the proposals that its
  verdicts answer, except within a period that takes several bundles.
- **Test.** `TestAccessLogLinksNoCommitToItsProposal`.
- **Rejected.** Two entries have the same time and caller. Leaving those proposals of a period unnamed would let a token read any
  answered proposal's terms without an entry for its ID.
- **Cost.** `lace access-log --id COMMIT` does not show such an export.
