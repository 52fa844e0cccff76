# 167: an answered record that was made with `Append` can be erased while open (not fixed)

- **Found by** a model acting as tester.
- **Symptom.** `Append`, `Disclose`, an approval by another member, `Erase`: the erasure succeeds, and the decision stays `pending` at that member.
- **Cause.** The check for open proposals covers only records with a tag. Nothing in the chain marks another record as disclosed.
- **Failed attempt.** A prototype read each record's terms salt and looked up the verdict tags of all members, 64 records to a query. With 300 members
  and 299,000 tagged blocks, one record took 5 ms, and 4,096 took 23 s (20 s of CPU time), against a limit of 5 s. So a valid `Erase` would be
  `unavailable` at each retry. That excludes reading the content: the salt shares one checksum with a payload of up to 4 MiB.
- **Rejected.** Checking only small calls makes the rule depend on the batch's size. It also makes each ordinary erasure depend on readable content and
  on a current graph, which is worse than this bug.
- **Way around.** Propose with `RecordProposal`, or cancel before the erasure.
