# ZIP-215 as the default signature rule

This replaces the starting choice in [design-signature-rule.md](design-signature-rule.md).

## Problem

A node verifies about 2,400 signatures/s at peak (300 creators, 8 ranges/s each) on one core that also does everything else,
and catch-up of blocks that were published one by one is almost pure verification.

## Measurements

`go test ./block -run '^$' -bench Verify -cpu 1 -count 3`, shared AMD EPYC VM, Go 1.26.8, cycling through 300 keys.
The range is that of three runs.

| Rule | Batch | µs per signature | Cores at 2,400/s (calculated) |
|---|---|---|---|
| `cofactorless` (`crypto/ed25519`) | none | 70-82 | 0.17-0.20 |
| `zip215`, cached key | 1 | 38-41 | 0.10 |
| | 2 | 39-42 | |
| | 4 | 28-30 | |
| | 8 | 29-35 | |
| | 24, the arrivals of 10 ms | 20-24 | 0.05-0.06 |
| | 64 | 19-20 | |
| | 256 | 15-21 | |
| | 24 with one invalid | 78-105 | |

The library with its key cache gains about 1.9x, and batches of 24 a further 1.8x. A batch of two gains nothing, so batching starts at
three. A batch allocates about 2 kB per signature inside the library.

## Decision

`zip215` is the default, and `cofactorless` remains a genesis setting for FIPS 140-3. A failed batch is repeated one signature at a time under the
same rule. That costs about what the standard library always costs, so an invalid signature only takes the gain away; bisection was not tried.

ZIP-215 accepts keys of small order, for which anyone can sign. A member could have certified one and then disowned an equivocation, so both rules
reject such keys. Five of the 15 vectors in `testdata/vectors/signatures.json` separate the rules, and each vector is checked alone and in batches with every other.
