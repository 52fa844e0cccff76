# Block encoding, credentials and commitments

## Size and speed

Catching up 13 million blocks within 10 s needs 1.3 million blocks/s through decoding and hashing. A plain body is one flags byte and the commitment, and its
hash input has 95 bytes, which is two SHA-256 compressions. A pointer folds its kind into the varint of its sequence: 44 bytes at sequence 6 million.

`go test ./block -run '^$' -bench . -cpu 1 -count 3`, shared AMD EPYC VM, Go 1.26.8. Each range has two pointers.

| Blocks per range | Bytes per block, with signature | `HashRange`, ns per block |
|---|---|---|
| 1 | 229 | 651-660 |
| 19, one publish interval at peak | 43.4 | 232-234 |
| 256 | 33.8 | 199-206 |

`DecodeRange` takes 60 ns per range and `Range.Pointers` 1.8 ns per block. The first version reached 4.9 million blocks/s, so no alternative was built.

## A credential's first sequence is a lower bound

An exact sequence would stop a retired key from extending the chain. But the root key is offline: its operator would have to guess a sequence days ahead, and
an idle chain would need thousands of empty blocks to get there. The protection is also small, since a retired key can sign a fork or an attestation
either way. With a lower bound, a block's validity needs no state from its ancestors beyond the key in effect.

## Mistakes in the first version

The first was found while writing the bundle verifier, and the others in a review by a second model that wrote the Python verifier.

| Mistake | Consequence | Correction |
|---|---|---|
| The erasure tag was an HMAC under the metadata salt itself | Proving an erasure required opening the metadata, which an export must not do unasked | An intermediate key that can be revealed, and the sequence in the tag |
| Only the commitment bound the creator, and the part digests did not | A counterparty could commit to the digests of a disclosure, and later present the hidden payload as its own earlier record | Each digest binds the creator |
| A report flagged only blocks past a revocation's last good block | A leaked key signs a lower sequence just as easily | Every block of a revoked member is flagged |
| The bundle builder dropped a range whose signature it had seen | A trimmed range shares its signature with the longer one | It keeps the longer one |

The genesis file did not state its network ID at first. A copy with decomposed accents (Unicode NFD) then loaded silently as another network. Normalizing
names would have tied the ID to a Unicode version, and caught no other edit.
