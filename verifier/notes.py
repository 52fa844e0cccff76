"""The notes of a report: the blocks for which a proof cannot vouch, by reason."""

from collections import Counter, defaultdict
from typing import Any, NamedTuple

from codec import BlockID
from stamps import DateRequirement

Report = dict[str, Any]
MAX_NOTE_BLOCKS = 1000


class Requirement(NamedTuple):
    """The parts that every record must open, unless its metadata shows another kind than a given one, and a date."""

    parts: tuple[str, ...] = ()
    kind: str | None = None
    date: DateRequirement | None = None

    def is_withheld(self, block: Report, has_key_tags: bool) -> bool:
        kind = block.get("metadata", {}).get("kind")
        if block["status"] == "empty" or (self.kind and kind not in (None, self.kind)):
            return False
        excused = {"terms", "payload"} if block["status"] == "erased" else set()
        if has_key_tags and kind == "lace-inbox-key":
            excused.add("payload")
        return any(part not in block and part not in excused for part in self.parts)


NO_REQUIREMENT = Requirement()


class Notes:
    def __init__(self, required: Requirement) -> None:
        self.required = required
        self.counts: Counter[str] = Counter()
        self.blocks: defaultdict[str, list[str]] = defaultdict(list)
        self.answered_proposals: set[str] = set()

    def add_codes(self, block_id: BlockID | str, **conditions: object) -> None:
        """Add the block to the note of each code whose condition is true."""
        for code, condition in conditions.items():
            if condition:
                self.counts[code] += 1
                if self.counts[code] <= MAX_NOTE_BLOCKS:
                    self.blocks[code].append(str(block_id))

    def check_record(self, block: Report, has_key_tags: bool) -> None:
        status = block["status"]
        has_content = status in ("disclosed", "withheld")
        self.add_codes(
            block["id"],
            creator_revoked="creator_revoked" in block,
            erased=status == "erased",
            erased_unproved=status == "erased_unproved",
            lost=status == "lost",
            metadata_unopened=(has_content or status in ("erased", "erased_unproved")) and "metadata" not in block,
            terms_unopened=has_content and "terms" not in block,
            payload_unopened=has_content and "payload" not in block,
            withheld=self.required.is_withheld(block, has_key_tags),
        )

    def describe_notes(self) -> Report:
        notes = [
            {"code": code, "count": count, "blocks": self.blocks[code]} for code, count in sorted(self.counts.items())
        ]
        return {"notes": notes} if notes else {}
