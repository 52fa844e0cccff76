# Review of commitments, disclosures and tags

**The reviewer was a language model**, working separately from the model that wrote the format. This is not a review by a cryptographer,
and nothing was proved formally.

## Method

The reviewer first wrote the [second verifier](../docs/verifier.md) from docs/format.md, without reading the Go packages `block`,
`roster` and `bundle`. The report's field names came from the test vectors, since the specification lacked them. The verifier
passed all eight vector files on its first run. The reviewer then read the code for records, tags and bundles, and the code that
calls it, and reproduced each numbered finding in a throwaway test. The format's author made the resulting five-line change to the
second verifier, and the reviewer read it.

## Findings

| | Severity | Finding | Resolution |
|---|---|---|---|
| 1 | Medium | Only the commitment was bound to the creator; the part digests were not. A counterparty receives all three digests with a disclosure of the terms. It could commit to them in its own chain and, once the payload was disclosed, prove that it had recorded a payload that it never knew | The creator is hashed into each digest |
| 2 | Medium | A revocation flagged only blocks after the last good one. With a member revoked after block 10, a thief of its key signed another block 5, and the bundle verified with no flag | Every block of a revoked member is reported with `creator_revoked`. The specification says when such a block can be trusted |
| 3 | Low | A bundle dropped an attestation whose signature it already had, but a range keeps its signature when a prefix is removed. An export could lose blocks and fail to verify | The longer range is kept |
| 4 | Low | An admission could repeat a member's name, and reports identify members by name | Refused at submission; IDs are printed; bidirectional controls are forbidden in names |

Twelve gaps in the specification were closed. The two that made the verifiers disagree were leading zeros in a block ID, which a
differential test found, and zero counts in an interval's report, which reading the Go code found. The vectors had covered neither.

## Examined without a finding

- **Hiding.** Each part has its own 32-byte salt from `crypto/rand`. A digest of a closed part reveals neither its content nor its length.
- **Binding.** Every hash and HMAC input has a distinct, zero-terminated domain and at most one variable-length field, which comes last.
- **Verdict tags.** A tag binds the proposal's ID, hence its terms, and the member. A copied tag means nothing in another member's block. The key
  has a fixed 32 bytes, so HMAC's equivalent keys do not arise, and a proposer cannot open one tag as two verdicts without a collision.
- **Chosen keys.** A proposer chooses the key under which an honest node computes a verdict tag. The domains keep that tag from serving as an erasure tag.
- **Erasure tags.** The key is derived from the metadata salt, so revealing it does not open the metadata.
- **Residue after erasure.** The retained digests and checksum cover the destroyed salts, so they cannot confirm a guess.

## Limits that remain

- A salt is both a hash input and an HMAC key. That is sound if SHA-256's compression function behaves as a random oracle, which is a stronger
  assumption than collision resistance.
- A verdict tag proves knowledge of the salt. That the member saw the terms rests on its own node's check.
- An erasure tag is a statement, and a bundle cannot show that a verdict was the member's first.
- The hash of an idempotency key is unsalted and outlives erasure. [docs/privacy.md](../docs/privacy.md) lists this with the other residue.
