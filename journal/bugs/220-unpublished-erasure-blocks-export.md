# 220: an erasure that a barred member never published blocked its exports

- **Found by** a model acting as tester, from the code. Shown in the API server's fixture, not on running nodes.
- **Symptom.** The member was barred between an erasure's acknowledgement and its publication. Each export of that record was `unavailable`, or invalid
  if a stolen key had signed another block at the erasure's sequence.
- **Cause.** The export took the sequence in the own chain for proof that a block with the erasure tag would be exposed.
- **Fix.** For a barred member it checks the exposed block, and otherwise reports the record as `erased_unproved`.
- **Test.** `TestBarredMemberExportsAnUnpublishedErasureAsUnproved`.
- **Failed attempts.** None.
- **Cost.** A barred member's export loads each erasure block once more.
