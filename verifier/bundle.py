"""Verification of a bundle, in the steps of docs/format.md."""

import base64
import datetime
from functools import partial

from blocks import Block, Range, find_conflict, read_verified_attestation
from codec import (
    BlockID,
    check_bounds,
    check_type,
    decode_whole,
    parse_base64,
    parse_block_id,
    parse_hex,
    parse_json,
    parse_list,
    parse_object,
    require,
)
from records import (
    MIN_TIME,
    Part,
    compute_erasure_tag,
    derive_erasure_key,
    find_verdict,
    parse_disclosure,
    read_metadata,
)
from roster import Roster

Report = dict[str, object]


def format_time(microseconds: int) -> str:
    time = datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=microseconds)
    return time.isoformat(timespec="microseconds").rstrip("0").rstrip(".") + "Z"


def describe_metadata(content: bytes) -> Report:
    metadata = decode_whole(content, read_metadata)
    report: Report = {"kind": metadata.kind, "recorded_at": format_time(metadata.recorded_at)}
    if metadata.effective_at != MIN_TIME:
        report["effective_at"] = format_time(metadata.effective_at)
    return report


class AttestedBlocks:
    """The blocks of a bundle's attestations, with what the bundle proves about their records."""

    def __init__(self, roster: Roster, ranges: list[Range]) -> None:
        self.roster = roster
        self.blocks = {block.id: block for signed in ranges for block in signed.blocks}
        self.opened_parts: dict[BlockID, dict[str, Part]] = {}
        self.erased_ids: set[BlockID] = set()
        self.ids_by_position: dict[tuple[bytes, int], BlockID] = {}
        for signed in ranges:
            for block_id in signed.list_attested_ids():
                other_id = self.ids_by_position.setdefault(block_id[:2], block_id)
                require(other_id == block_id, f"blocks {block_id} and {other_id} conflict")
        self.last_sequence_by_tag = {
            (block_id.creator, tag): block_id.sequence
            for block_id in sorted(self.blocks)
            for tag in self.blocks[block_id].tags
        }

    def get_block(self, block_id: BlockID) -> Block:
        require(block_id in self.blocks, f"block {block_id} is not attested")
        return self.blocks[block_id]

    def add_disclosure(self, value: object) -> None:
        block_id, commitment, parts = parse_disclosure(value)
        require(self.get_block(block_id).commitment == commitment, f"disclosure does not match block {block_id}")
        require(block_id not in self.opened_parts, f"block {block_id} has two disclosures")
        if "metadata" in parts:
            decode_whole(parts["metadata"].content, read_metadata)
        self.opened_parts[block_id] = parts

    def add_erasure(self, value: object) -> None:
        fields = parse_object(value, "block key")
        block_id, key = parse_block_id(fields["block"]), parse_hex(fields["key"])
        require(self.get_block(block_id).commitment, f"block {block_id} has no record to erase")
        tag = compute_erasure_tag(key, block_id.sequence)
        tag_sequence = self.last_sequence_by_tag.get((block_id.creator, tag), 0)
        require(tag_sequence > block_id.sequence, f"no later block has the erasure tag of {block_id}")
        if metadata := self.opened_parts.get(block_id, {}).get("metadata"):
            require(key == derive_erasure_key(metadata.salt), f"erasure key of {block_id} is not from its salt")
        self.erased_ids.add(block_id)

    def get_status(self, block: Block) -> str:
        if block.commitment is None:
            return "empty"
        if block.id in self.erased_ids:
            return "erased"
        return "disclosed" if self.opened_parts.get(block.id) else "withheld"

    def describe_block(self, block: Block) -> Report:
        name = self.roster.get_member(block.id.creator).description.name
        report: Report = {"id": str(block.id), "creator_name": name, "status": self.get_status(block)}
        if self.roster.get_member(block.id.creator).last_good_block is not None:
            report["creator_revoked"] = True
        if self.roster.is_revoked(block.id):
            report["revoked"] = True
        for part_name, (_, content) in self.opened_parts.get(block.id, {}).items():
            is_metadata = part_name == "metadata"
            report[part_name] = describe_metadata(content) if is_metadata else base64.b64encode(content).decode()
        return report

    def describe_decision(self, value: object) -> Report:
        decision = self.get_block(parse_block_id(value))
        terms = self.opened_parts.get(decision.id, {}).get("terms")
        answers, answered_members = [], set()
        for block_id, block in sorted(self.blocks.items()):
            if terms is None:
                if block.tags and decision.id in block.references:
                    answers.append(self.describe_block(block))
            elif block_id.creator not in answered_members and (verdict := find_verdict(block, decision.id, terms.salt)):
                answered_members.add(block_id.creator)
                answers.append(self.describe_block(block) | {"verdict": verdict})
        return self.describe_block(decision) | {"answers": answers}

    def describe_interval(self, value: object) -> Report:
        fields = parse_object(value, "first_sequence last_block")
        blocks = [self.get_block(parse_block_id(fields["last_block"]))]
        creator, last_sequence, _ = blocks[0].id
        first_sequence = check_bounds("first_sequence", check_type(fields["first_sequence"], int), 1, last_sequence)
        # No two attested hashes conflict, so the ID at a position is the previous_hash of the block after it.
        for sequence in range(last_sequence - 1, first_sequence - 1, -1):
            blocks.append(self.get_block(self.ids_by_position[creator, sequence]))
        statuses = [self.get_status(block) for block in blocks]
        counts = {status: statuses.count(status) for status in ("disclosed", "empty", "erased", "withheld")}
        return {"counts": counts, "blocks": [self.describe_block(block) for block in reversed(blocks)]}


def describe_equivocation(roster: Roster, ranges: list[Range], value: object) -> Report:
    offender = parse_hex(value, 8)
    require(len(ranges) == 2, f"equivocation claim has {len(ranges)} attestations, expected 2")
    block_ids = find_conflict(*ranges)
    require(block_ids[0].creator == offender, f"attestations are not by member {offender.hex()}")
    name = roster.get_member(offender).description.name
    return {"offender": offender.hex(), "offender_name": name, "blocks": [str(block_id) for block_id in block_ids]}


def verify_bundle(genesis_file: bytes, bundle_file: bytes) -> Report:
    """Return what the bundle proves, or raise InvalidError."""
    roster = Roster(genesis_file)
    fields = parse_object(
        parse_json(bundle_file),
        "format network attestations",
        "decision interval equivocation amendments disclosures erasures",
    )
    require(fields["format"] == "lace-bundle/1", f"bundle has the format {fields['format']!r}")
    claims = fields.keys() & {"decision", "interval", "equivocation"}
    require(len(claims) == 1, f"bundle has {len(claims)} claims, expected 1")
    (claim,) = claims
    require(parse_hex(fields["network"]) == roster.network_id, "bundle belongs to another network")
    for encoding in parse_list(fields.get("amendments", []), parse_base64):
        require(roster.apply_update(encoding), "amendment is repeated, or is an endpoint update")
    read_attestation = partial(read_verified_attestation, roster=roster)
    ranges = [decode_whole(encoding, read_attestation) for encoding in parse_list(fields["attestations"], parse_base64)]
    disclosures, erasures = (check_type(fields.get(name, []), list) for name in ("disclosures", "erasures"))

    if claim == "equivocation":
        require(not disclosures and not erasures, "equivocation claim has a disclosure or an erasure")
        result = describe_equivocation(roster, ranges, fields[claim])
    else:
        attested = AttestedBlocks(roster, ranges)
        for disclosure in disclosures:
            attested.add_disclosure(disclosure)
        for erasure in erasures:
            attested.add_erasure(erasure)
        describe_claim = attested.describe_decision if claim == "decision" else attested.describe_interval
        result = describe_claim(fields[claim])
    return {"network": roster.network_id.hex(), claim: result}
