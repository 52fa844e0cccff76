# 167: an answered record that was made with `Append` can be erased while open (not fixed)

- **Found by** a model acting as tester.
- **Symptom.** `Append`, `Disclose`, an approval by another member, `Erase`: the erasure succeeds, and the decision stays `pending` at that member.
- **Cause.** The check for open proposals covers only records with a tag. Nothing in the chain marks another record as disclosed.
- **Why it is open.** A check needs each erased record's terms salt, which shares one checksum with a payload of up to 4 MiB, and two
  index lookups for each member. For 4,096 IDs and 300 members that is up to 16 GiB and 2.5 million lookups, within a limit of 5 s.
  That was calculated; no fix was built.
- **Way around.** Propose with `RecordProposal`, or cancel before the erasure.
