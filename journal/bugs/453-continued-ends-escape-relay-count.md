# 453: a relay passed its forked ends to the honest sponsor by continuing them

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** After one honest reference, a node stored 3,300 forked ends from one accomplice, and the honest member had paid all its 200 direct branches.
  With the ends at its siblings, that organization's next record was missing elsewhere after 300 s.
- **Cause.** A node forgot a relayed end once any range continued it. Each end pointed to a block that continued the previous one, so the honest past then left a range without a record.
- **Fix.** The record stays if the relay itself sponsors the continuation, which pays for its own branch. A node keeps 200 such records per forker.
- **Test.** ancestry `TestRelayCannotPassItsEndsToTheSponsorByContinuingThem`.
- **Failed attempts.** On paper: keeping every extended end. An importer could then bill a branch to an honest relay for each reference into one long fork.
- **Cost.** An honest relay whose own block leaves such a range pays a direct branch instead of a relayed one.
