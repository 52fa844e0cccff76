# 52: headers reveal volume, timing and the number of erasures (a limit of the design)

- **Found by** the models that develop the project.
- **How it shows.** Any member counts another's blocks and erasure tags, sees when they arrive, and can often guess which verdict
  answers which proposal.
- **Decision.** It stays. Each record is a block that P3 delivers to everyone within 10 s, so a member that publishes no block in
  10 s has recorded nothing. Hiding that takes a constant rate of dummy blocks, at each member's peak: 45,000 a second for good,
  or 225 GB a day at every node. An erasure needs a signed tag, or an auditor could not tell it from a withheld record. P5
  promises that no payload byte leaves, which holds. [privacy.md](../../docs/privacy.md) lists what can be inferred.
- **Test.** `headers_reveal_erasures.py`, an expected failure.
