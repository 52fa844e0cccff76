"""Verification of an audit directory: consecutive intervals of one member that span a period."""

import datetime
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from bundle import STATUSES, format_time, verify_claim
from codec import BlockID, InvalidError, check_type, match_string, parse_block_id, parse_json, parse_object, require
from notes import NO_REQUIREMENT, Notes, Report, Requirement

EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)


def parse_time(value: object) -> int:
    """Return microseconds since 1970."""
    pattern = r"\d{4}-\d\d-\d\dT([01]\d|2[0-3]):\d\d:\d\d(\.\d{1,6})?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)"
    text = match_string(value, pattern, "a time")[0]
    try:
        time = datetime.datetime.fromisoformat(text.upper()).astimezone(datetime.UTC)
    except (ValueError, OverflowError) as error:
        raise InvalidError(f"{text!r} is not a time") from error
    return (time - EPOCH) // datetime.timedelta(microseconds=1)


def get_recorded_at(block: Report) -> int | None:
    return parse_time(block["metadata"]["recorded_at"]) if "metadata" in block else None


def describe_record(block: Report) -> Report:
    return {name: value for name, value in block.items() if name not in ("verdict", "proposal")}


def read_file(path: Path) -> bytes:
    require(path.is_file(), f"{path.name} is missing")
    return path.read_bytes()


def verify_audit(
    genesis_file: bytes, directory: Path, supplied: Sequence[bytes] = (), required: Requirement = NO_REQUIREMENT
) -> Report:
    """Return what the directory proves, or raise InvalidError."""
    require(not required.date, "only the bundle of a decision or an interval can prove a date")
    manifest = parse_object(parse_json(read_file(directory / "audit.json")), "format from before bundle_count")
    require(manifest["format"] == "lace-audit/1", f"manifest has the format {manifest['format']!r}")
    start, end = parse_time(manifest["from"]), parse_time(manifest["before"])
    bundle_count = check_type(manifest["bundle_count"], int)
    require(bundle_count >= 1 and start < end, "manifest has no bundle or an empty period")
    report: Report = {"from": format_time(start), "before": format_time(end)}
    statuses = Counter(dict.fromkeys(STATUSES, 0))
    verdicts: Counter[str] = Counter()
    surplus_name = f"{bundle_count + 1:06}.json"
    require(not (directory / surplus_name).exists(), f"{surplus_name} exists, but bundle_count is {bundle_count}")
    previous_id, notes = None, Notes(required)
    for number in range(1, bundle_count + 1):
        name = f"{number:06}.json"
        claim, attested = verify_claim(genesis_file, read_file(directory / name), supplied, notes)
        interval = claim.get("interval", {})
        require(interval, f"{name} is not an interval")
        blocks = interval["blocks"]
        first, last = blocks[0], blocks[-1]
        creator, first_sequence, _ = parse_block_id(first["id"])
        first_time, last_time = get_recorded_at(first), get_recorded_at(last)
        if previous_id:
            parent_id = BlockID(creator, first_sequence - 1, bytes.fromhex(interval["previous_hash"]))
            require(parent_id == previous_id, f"{name} follows {parent_id}, expected {previous_id}")
        elif first_time is not None and first_time < start:
            report["preceding_record"] = describe_record(blocks.pop(0))
        else:
            require(first_sequence == 1, f"first block {first['id']} does not show a time before the period")
        if number == bundle_count:
            is_after = last_time is not None and last_time >= end
            require(is_after, f"last block {last['id']} does not show a time after the period")
            report["following_record"] = describe_record(blocks.pop())
        report |= {"member": creator.hex(), "member_name": first["creator_name"]}
        for block in blocks:
            recorded_at = get_recorded_at(block)
            if recorded_at is not None and not start <= recorded_at < end:
                notes.add_codes(block["id"], outside_period=True)
                continue
            attested.check_interval_block(block, notes)
            statuses[block["status"]] += 1
            if "verdict" in block:
                verdicts[block["verdict"]] += 1
        previous_id = parse_block_id(last["id"])
        for lost_id in sorted(lost_id for lost_id in attested.lost_ids if lost_id.creator == creator):
            is_before = number == 1 and lost_id.sequence < first_sequence
            is_beyond = number == bundle_count and lost_id.sequence > previous_id.sequence
            notes.add_codes(lost_id, lost_outside=is_before or is_beyond)
    for record in filter(None, (report.get("preceding_record"), report["following_record"])):
        time = parse_time(record["metadata"]["recorded_at"])
        is_distant = max(start - time, time - end) > end - start
        notes.add_codes(record["id"], distant_boundary=is_distant, creator_revoked="creator_revoked" in record)
    return report | {"counts": dict(statuses), "verdicts": dict(verdicts)} | notes.describe_notes()
