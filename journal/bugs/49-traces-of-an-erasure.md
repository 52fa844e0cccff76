# 49: sizes and the key's hash outlive an erasure

- **Found by** the models that develop the project.
- **How it showed.** On a member's own disks and backups, the sizes told an erased commit from a cancellation. A guess of an
  idempotency key can be tested.
- **Cause.** A commit's envelope lists its approvals. The hash must be computable from the key alone, so that a retry finds the
  erased record.
- **Fix.** A cancellation's envelope lists as many placeholders as a commit would name approvals, with sequences of the same
  length. Released verifiers read that list only in a commit, so the format is unchanged. Each size of a cancellation is now one
  that a commit on the same proposal can have.
- **Test.** `TestCancellationHasTheSizeOfACommit`. The released `lace verify` and Python verifier accept a bundle that opens such
  a cancellation.
- **Failed attempts.** None for the sizes. The key's hash is not fixed: a keyed hash needs its secret on the same disks and
  backups, and whoever can append could still test a guess by retrying. Generated keys are not affected.
- **Cost.** Over 40 bytes per required approval. Cancelling a proposal without a rule looks up every member's answer, like a
  commit.
- **Expected failure.** `erased_record_keeps_hash_of_its_key.py` in `testdata/known-issues`.
