"""Notaries' stamps, and the dates that they prove."""

import unicodedata
from typing import NamedTuple

from blocks import Block
from codec import BlockID, compute_hash, require
from roster import Roster

MAX_MINUTE = 4_223_371_678
MICROSECONDS_PER_MINUTE = 60 * 10**6
STAMP_MARKER = compute_hash("stamp")
BYTES_BY_DIGIT = {compute_hash("minute-byte", bytes([value]))[:4]: value for value in range(256)}


class Stamp(NamedTuple):
    id: BlockID
    minute: int
    references: list[BlockID]

    def get_end(self) -> int:
        """Return the end of the minute, in microseconds since 1970."""
        return (self.minute + 1) * MICROSECONDS_PER_MINUTE


class DateRequirement(NamedTuple):
    """A time before which enough of the named notaries must have stamped a block. required_count 0 is a majority."""

    before: int
    notaries: tuple[str, ...]
    required_count: int

    def is_met(self, roster: Roster, stamps: list[Stamp]) -> bool:
        trusted = {find_member_id(roster, name) for name in self.notaries}
        require(len(trusted) == len(self.notaries), "--notaries names a member twice")
        required_count = self.required_count or len(trusted) // 2 + 1
        require(1 <= required_count <= len(trusted), f"{required_count} of {len(trusted)} notaries are required")
        return sum(stamp.id.creator in trusted and stamp.get_end() <= self.before for stamp in stamps) >= required_count


def fold_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).split()).lower()


def find_member_id(roster: Roster, text: str) -> bytes:
    """Return the member with that ID or name. Of several with the name, it prefers those that are not revoked."""
    members, name = roster.members, fold_name(text)
    matches = [member_id for member_id in members if member_id.hex() == name]
    matches = matches or [member_id for member_id in members if fold_name(members[member_id].description.name) == name]
    matches = [member_id for member_id in matches if members[member_id].last_good_block is None] or matches
    require(len(matches) == 1, f"--notaries has {text!r}, which names {len(matches)} members")
    return matches[0]


def parse_minute_tag(tag: bytes) -> int | None:
    digits = [tag[offset : offset + 4] for offset in range(16, 32, 4)]
    if any(digit not in BYTES_BY_DIGIT for digit in digits):
        return None
    encoding = bytes(BYTES_BY_DIGIT[digit] for digit in digits)
    minute = int.from_bytes(encoding)
    return minute if minute <= MAX_MINUTE and tag[:16] == compute_hash("minute", encoding)[:16] else None


def parse_stamp(block: Block) -> Stamp | None:
    if block.tags[:1] != [STAMP_MARKER]:
        return None
    minutes = [minute for minute in map(parse_minute_tag, block.tags[1:]) if minute is not None]
    return Stamp(block.id, max(minutes), block.references) if 0 < len(minutes) == len(block.tags) - 1 else None


def list_stamps(roster: Roster, blocks: dict[BlockID, Block]) -> list[Stamp]:
    """Return the stamps of the members that are not revoked, by creator and sequence."""
    stamps = filter(None, map(parse_stamp, blocks.values()))
    return sorted(stamp for stamp in stamps if roster.get_member(stamp.id.creator).last_good_block is None)


def find_covers(stamps: list[Stamp], blocks: dict[BlockID, Block], target: BlockID) -> list[Stamp]:
    """Return each other member's first stamp that covers target. No two of blocks conflict."""
    ids_by_sequence = {block_id.sequence: block_id for block_id in blocks if block_id.creator == target.creator}
    successors: set[BlockID] = set()
    while successor := ids_by_sequence.get(target.sequence + len(successors)):
        successors.add(successor)
    covers: dict[bytes, Stamp] = {}
    for stamp in stamps:
        if stamp.id.creator != target.creator and not successors.isdisjoint(stamp.references):
            covers.setdefault(stamp.id.creator, stamp)
    return list(covers.values())
