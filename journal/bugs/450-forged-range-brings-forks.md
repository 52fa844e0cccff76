# 450: a forged range brought forks into a node

- **Found by** the models that develop the project, from the rules, and then shown on real processes.
- **How it showed.** An accomplice pointed to a forged block of an honest member, which pointed into a forker's chain. Each node of one organization stored 780 forked
  ends before it checked the forgery. Once the accomplice had pointed to them, that organization's next record took 14.7 s to reach the others.
- **Cause.** A range whose signature could not be verified still counted as a third member, which made the accomplice's branches indirect. A long past is stored in
  batches, before the range that needs it. Only the key of the stored head was tried, so a forgery looked like a rotation, and a barred member's range was never checked.
- **Fix.** The resolver follows a range's pointers only once its signature is verified: under the stored head's key, or else under the key that its own chain gives it,
  for which it fetches the parents first. A forgery closes the link. The list of unverified members is gone.
- **Test.** ancestry `TestForgedRangeBringsNoPast` and `TestFetchedRangeSponsorsUnderWhicheverKeyHasSignedIt`, which replace `TestFetchedRangeSponsorsOnlyWithAValidSignature`.
- **Failed attempts.** On paper: counting the branches behind an unverified range as direct. An accomplice could then rotate its key to spend an honest member's 200.
- **Cost.** Up to two verifications for a fetched range with a missing target, and a few more round trips behind a key that the node has not seen.
