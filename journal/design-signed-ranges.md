# Sign ranges of blocks, not each block

## Problem

Every node verifies the whole graph on one core. One `crypto/ed25519` verification takes 51-77 µs (prototype), so a
signature per block needs about 2.8 cores at peak. Hashing a header takes 0.15-0.2 µs, or 0.01 core.

## Options

A prototype relay on two one-core VMs received on nine TLS links, hashed, verified, wrote, fsynced every 20 ms and
forwarded once. Runs lasted 5 s.

| Blocks/s | Signatures/s | Verifier | Flush interval | Process cores (prototype) |
|---|---|---|---|---|
| 45,000 offered | 45,000 | curve25519-voi batches | 10 ms | 0.65-0.73; delivered only 39,000-44,000/s |
| 48,000 | 6,000 | standard library | 5 ms | 0.54 |
| 45,000 | 3,000 | standard library | 10 ms | 0.41-0.42 |
| 45,000 | 3,000 | standard library | 20 ms | 0.32-0.38 |
| 45,000 | 3,000 | curve25519-voi batches | 10 ms | 0.20-0.26 |
| 450,000 | 3,000 | curve25519-voi batches | 10 ms | 0.35-0.39 |

Ten times the blocks added about 0.15 core, while one signature per block could not keep up even with batch
verification. Signatures, packets and wake-ups set the cost; the block count hardly does.

- **A signature per block, verified in batches.** Rejected as the default because of the first row. A hand-written
  batch for a single key reached 8-10 µs per signature (prototype), which still takes 0.4 core before any I/O.
- **Transmit a signature per block and check only the last.** Rejected: two nodes that cut their batches differently
  would disagree on whether a chain with one bad interior signature is valid.
- **Several decisions in one block.** Rejected: each decision needs its own hash for references, receipts and erasure.

## Decision

The unit of transfer and storage is a run of one creator's headers with one signature on the last; the hash chain
extends that signature to the others. Creator, sequence and previous hash are implied within a range, which leaves
about 33 bytes per plain block. A receipt still carries the signature of its own block.

A range is capped at 256 blocks and 64 KiB, which also bounds a proof of one block or of an equivocation. The block
cap is a genesis setting, and a value of 1 gives a consortium one verified signature per block if it requires that.

A signature is excluded from the block hash, because a key holder can produce many valid signatures for one header.

## Cost

A block waits for its range to be published. See [design-link-layout.md](design-link-layout.md) for the interval.
