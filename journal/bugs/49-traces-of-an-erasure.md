# 49: sizes and the key's hash outlive an erasure (not fixed)

- **Found by** the models that develop the project.
- **Symptom.** On a member's own disks and backups, the sizes tell an erased commit from a cancellation, and a guess of an idempotency key can be tested.
- **Cause.** A commit's envelope lists its approvals. The hash must be computable from the key alone, so that a retry finds the erased record.
- **Why it is open.** Not attempted. An envelope has no padding field, so padding changes a format that released verifiers read. A keyed hash needs its
  secret on the same disks and backups, and whoever can append could still test a guess.
- **Way around.** Use generated keys, and encrypt disks and backups.
