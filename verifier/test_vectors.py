"""Checks this verifier against testdata/vectors."""

import json
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

import ed25519
import records
from audit import verify_audit
from blocks import Range, find_conflict, read_range, read_verified_attestation
from bundle import verify_bundle
from codec import InvalidError, Reader, decode_whole, require
from roster import Roster
from stamps import parse_minute_tag

VECTOR_DIRECTORY = Path(__file__).parent.parent / "testdata" / "vectors"
GENESIS_FILE = (VECTOR_DIRECTORY / "genesis.json").read_bytes()

Vector = dict[str, Any]


def read_attestation(reader: Reader) -> Range:
    return read_verified_attestation(reader, Roster(GENESIS_FILE))


class VectorTest(unittest.TestCase):
    maxDiff = None

    def check_vectors(self, name: str, compute_fields: Callable[[Vector], Vector]) -> None:
        """Check that compute_fields rejects each invalid vector and reproduces fields of each valid one."""
        vectors = json.loads((VECTOR_DIRECTORY / f"{name}.json").read_bytes())
        self.assertTrue(vectors)
        for vector in vectors:
            with self.subTest(vector["name"]):
                if vector.get("valid", True):
                    fields = compute_fields(vector)
                    self.assertEqual(fields, {key: vector[key] for key in fields})
                else:
                    self.assertRaises(InvalidError, compute_fields, vector)

    def check_block_lists(self, name: str, read_ids: Callable[[Reader], list[Any]]) -> None:
        self.check_vectors(
            name, lambda vector: {"blocks": list(map(str, decode_whole(bytes.fromhex(vector["encoding"]), read_ids)))}
        )

    def test_geneses(self) -> None:
        self.check_vectors("geneses", lambda vector: {"network_id": Roster(vector["text"].encode()).network_id.hex()})

    def test_signatures(self) -> None:
        def compute_fields(vector: Vector) -> Vector:
            key, message, signature = (bytes.fromhex(vector[name]) for name in ("key", "message", "signature"))
            return {rule: ed25519.verify_signature(rule, key, message, signature) for rule in ed25519.RULES}

        self.check_vectors("signatures", compute_fields)

    def test_ranges(self) -> None:
        self.check_block_lists("ranges", lambda reader: read_range(reader).list_attested_ids()[1:])

    def test_attestations(self) -> None:
        self.check_block_lists("attestations", lambda reader: read_attestation(reader).list_attested_ids()[1:])

    def test_proofs(self) -> None:
        self.check_block_lists(
            "proofs", lambda reader: list(find_conflict(read_attestation(reader), read_attestation(reader)))
        )

    def test_records(self) -> None:
        def compute_fields(vector: Vector) -> Vector:
            block_id, commitment, parts, _ = records.parse_disclosure(vector["disclosure"])
            erasure_key = records.derive_erasure_key(parts["metadata"].salt)
            verdict_tags = []
            for entry in vector["verdict_tags"]:
                member = bytes.fromhex(entry["member"])
                tag = records.compute_verdict_tag(parts["terms"].salt, block_id, member, entry["verdict"])
                verdict_tags.append(entry | {"tag": tag.hex()})
            return {
                "commitment": commitment.hex(),
                "erasure_key": erasure_key.hex(),
                "erasure_tag": records.compute_erasure_tag(erasure_key, block_id.sequence).hex(),
                "verdict_tags": verdict_tags,
            }

        self.check_vectors("records", compute_fields)

    def test_updates(self) -> None:
        def compute_fields(vector: Vector) -> Vector:
            roster = Roster(GENESIS_FILE)
            for encoding in vector["updates"]:
                roster.apply_update(bytes.fromhex(encoding))
            roster.finish_updates()
            for expected_member in vector.get("members", []):
                expected_member["root_keys"].sort()  # The specification defines no order.
            members = [
                {
                    "id": member_id.hex(),
                    "name": member.description.name,
                    "root_keys": sorted(key.hex() for key in member.list_root_keys()),
                    "endpoints": member.get_current_statement().endpoints,
                    "last_good_block": str(member.last_good_block or ""),
                }
                for member_id, member in sorted(roster.members.items())
            ]
            return {"members": [{key: value for key, value in member.items() if value} for member in members]}

        self.check_vectors("updates", compute_fields)

    def test_minutes(self) -> None:
        def compute_fields(vector: Vector) -> Vector:
            minute = parse_minute_tag(bytes.fromhex(vector["tag"]))
            require(minute is not None, "the tag is of no minute")
            return {"minute": minute}

        self.check_vectors("minutes", compute_fields)

    def test_audits(self) -> None:
        self.check_vectors(
            "audits", lambda vector: {"report": verify_audit(GENESIS_FILE, VECTOR_DIRECTORY / vector["directory"])}
        )

    def test_bundles(self) -> None:
        def compute_fields(vector: Vector) -> Vector:
            return {"report": verify_bundle(GENESIS_FILE, (VECTOR_DIRECTORY / vector["file"]).read_bytes())}

        self.check_vectors("bundles", compute_fields)
        self.check_vectors("notes", compute_fields)
        self.check_vectors("dates", compute_fields)
        self.check_vectors("votes", compute_fields)
