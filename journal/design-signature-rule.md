# One Ed25519 verification rule per network

## Problem

RFC 8032 allows two verification equations. Batch verifiers need the cofactored one, and Go's standard library uses the
cofactorless one. A signature with an order-8 component in R passed curve25519-voi and ed25519consensus and failed
`crypto/ed25519` (prototype). A dishonest member could use one to split nodes that mix the two.

## Options

| Verifier | µs per signature (prototype) | Remarks |
|---|---|---|
| `crypto/ed25519` | 51-77 | No batch API. Usable in FIPS 140-3 mode |
| curve25519-voi, cached key | 29-43 | ZIP-215 must be selected explicitly; few releases |
| curve25519-voi, batch of 64 | 18-23 | |
| curve25519-voi, batch of 1,024 | 13-16 | |
| ed25519consensus, batch of 64 | 29-39 | Slower than curve25519-voi under the same rule |

Verifying in batches and retrying a failed batch with the standard library was rejected: the result for one signature
would depend on the others in its batch.

## Decision

The genesis file fixes one rule for the whole network. The starting rule is the standard library's, since a bank may
have to run in FIPS mode and [signed ranges](design-signed-ranges.md) already cut the load to about 3,000 signatures/s.
In the prototype relay the batch verifier saved a further 0.2 core at that rate, so it is worth offering as a setting.
