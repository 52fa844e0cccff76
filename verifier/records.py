"""Disclosures, verdict tags and erasure tags."""

import hmac
from typing import NamedTuple

from codec import (
    BlockID,
    Reader,
    check_bounds,
    compute_hash,
    decode_utf8,
    encode_domain,
    parse_base64,
    parse_block_id,
    parse_hex,
    parse_list,
    parse_object,
    require,
)

PART_NAMES = ("metadata", "terms", "payload")
VERDICTS = {"approve": 1, "reject": 2, "commit": 3, "cancel": 4, "supersede": 5}
MIN_TIME, MAX_TIME = -62_135_596_800_000_000, 253_402_300_799_999_999  # Years 1 to 9999, in microseconds.


class Part(NamedTuple):
    salt: bytes
    content: bytes


class Metadata(NamedTuple):
    recorded_at: int
    effective_at: int
    kind: str


class Disclosure(NamedTuple):
    block_id: BlockID
    commitment: bytes
    parts: dict[str, Part]
    metadata_digest: bytes


def read_metadata(reader: Reader) -> Metadata:
    recorded_at, effective_at = (
        check_bounds(name, int.from_bytes(reader.read_fixed(8), signed=True), MIN_TIME, MAX_TIME)
        for name in ("recorded_at", "effective_at")
    )
    return Metadata(recorded_at, effective_at, decode_utf8(reader.read_bytes("kind", 0, 255)))


def parse_disclosure(value: object) -> Disclosure:
    """Parse a disclosure, check each opened part against its digest, and compute the commitment."""
    fields = parse_object(value, "block digests", " ".join(PART_NAMES))
    block_id, digests = parse_block_id(fields["block"]), parse_list(fields["digests"], parse_hex)
    require(len(digests) == len(PART_NAMES), f"disclosure of {block_id} has {len(digests)} digests, expected 3")
    parts = {}
    for index, name in enumerate(PART_NAMES):
        if name in fields:
            opening = parse_object(fields[name], "salt", "content")
            parts[name] = Part(parse_hex(opening["salt"]), parse_base64(opening.get("content", "")))
            digest = compute_hash("part", block_id.creator, bytes([index]), *parts[name])
            require(digest == digests[index], f"{name} of {block_id} does not yield its digest")
    return Disclosure(block_id, compute_hash("commitment", block_id.creator, *digests), parts, digests[0])


def compute_hmac(key: bytes, domain: str, message: bytes = b"") -> bytes:
    return hmac.digest(key, encode_domain(domain) + message, "sha256")


def compute_verdict_tag(terms_salt: bytes, proposal: BlockID, member: bytes, verdict: str) -> bytes:
    return compute_hmac(terms_salt, "verdict", proposal.encode_fixed() + member + bytes([VERDICTS[verdict]]))


def derive_erasure_key(metadata_salt: bytes) -> bytes:
    return compute_hmac(metadata_salt, "erasure-key")


def compute_erasure_tag(erasure_key: bytes, sequence: int) -> bytes:
    return compute_hmac(erasure_key, "erasure", sequence.to_bytes(8))
