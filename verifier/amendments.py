"""The amendment files that the reader supplies."""

from pathlib import Path
from typing import Any

from codec import (
    InvalidError,
    check_type,
    decode_whole,
    encode_list,
    encode_varint,
    parse_block_id,
    parse_hex,
    parse_json,
    parse_list,
    parse_object,
    require,
)
from roster import (
    ACTIVATE_FORMAT,
    ADMIT,
    ASSIGN_REGIONS,
    CHANGE_GOVERNORS,
    ORDERED_VERSION,
    RAISE_QUOTA,
    REGIONS_VERSION,
    REMOVE_GOVERNOR,
    REMOVE_IN_EPOCH,
    REPLACE_ROOT_KEY,
    REVOKE,
    Roster,
    encode_json_governance,
    encode_json_integer,
    encode_json_key,
    encode_json_member,
    encode_json_text,
    read_update,
)

KINDS = {
    "admit": ADMIT,
    "revoke": REVOKE,
    "replace_root_key": REPLACE_ROOT_KEY,
    "change_governors": CHANGE_GOVERNORS,
    "activate_format": ACTIVATE_FORMAT,
    "raise_quota": RAISE_QUOTA,
    "assign_regions": ASSIGN_REGIONS,
}


def encode_optional_member(fields: dict[str, Any], name: str) -> bytes:
    return b"\1" + parse_hex(fields[name], 8) if name in fields else b"\0"


def encode_change(kind: int, value: object) -> bytes:
    if kind == ADMIT:
        fields = parse_object(value, "member", "predecessor")
        return encode_json_member(fields["member"])[1] + encode_optional_member(fields, "predecessor")
    if kind == REVOKE:
        last_good = parse_block_id(parse_object(value, "last_good_block")["last_good_block"])
        return last_good.creator + encode_varint(last_good.sequence) + last_good.hash
    if kind == REPLACE_ROOT_KEY:
        fields = parse_object(value, "member generation root_key", "endpoints")
        endpoints = encode_list(parse_list(fields.get("endpoints", []), encode_json_text))
        generation = encode_json_integer(fields["generation"])
        return parse_hex(fields["member"], 8) + generation + encode_json_key(fields["root_key"]) + endpoints
    if kind == CHANGE_GOVERNORS:
        fields = parse_object(value, "governance", "ratified keeps_epoch")
        ratified = sorted(parse_list(fields.get("ratified", []), parse_hex))
        return encode_json_governance(fields["governance"]) + encode_list(ratified)
    if kind == ACTIVATE_FORMAT:
        return encode_json_integer(parse_object(value, "version")["version"])
    if kind == ASSIGN_REGIONS:
        fields = parse_object(value, "serial regions")
        regions = check_type(fields["regions"], dict)
        entries = sorted(parse_hex(member, 8) + encode_json_text(name) for member, name in regions.items())
        return encode_json_integer(fields["serial"]) + encode_list(entries)
    fields = parse_object(value, "base_bytes bytes_per_second", "member")
    quota = encode_json_integer(fields["base_bytes"]) + encode_json_integer(fields["bytes_per_second"])
    return quota + encode_optional_member(fields, "member")


def encode_signature(value: object) -> bytes:
    fields = parse_object(value, "key signature")
    return encode_json_key(fields["key"]) + parse_hex(fields["signature"], 64)


def encode_amendment(data: bytes) -> bytes | None:
    """Translate a file to its update. Return None for an endpoint update or a vote, which no bundle depends on."""
    optional = " ".join([*KINDS, "version removals signatures update_endpoints vote"])
    fields = parse_object(parse_json(data), "format network authority", optional)
    require(fields["format"] == "lace-amendment/1", f"amendment has the format {fields['format']!r}")
    changes = {kind: encode_change(kind, fields[name]) for name, kind in KINDS.items() if name in fields}
    if not changes and fields.keys() & {"update_endpoints", "vote"}:
        return None
    kinds, change = list(changes), b"".join(changes.values())
    if kinds in ([REVOKE, CHANGE_GOVERNORS], [REPLACE_ROOT_KEY, CHANGE_GOVERNORS]):
        keeps_epoch = check_type(fields["change_governors"].get("keeps_epoch", False), bool)
        kinds, change = [REMOVE_IN_EPOCH if keeps_epoch else REMOVE_GOVERNOR], bytes(kinds[:1]) + change
    require(len(kinds) == 1, f"amendment has {len(kinds)} changes, expected 1")
    removals = parse_list(fields.get("removals", []), parse_hex)
    require(fields.get("version", ORDERED_VERSION) == ORDERED_VERSION, "amendment's version is not 3")
    unstated_version = REGIONS_VERSION if kinds == [ASSIGN_REGIONS] else 2 if removals else 1
    version = ORDERED_VERSION if "version" in fields else unstated_version
    header = bytes([version, *kinds]) + parse_hex(fields["network"]) + parse_hex(fields["authority"])
    signatures = sorted(parse_list(fields.get("signatures", []), encode_signature))
    return header + (encode_list(removals) if version > 1 else b"") + change + encode_list(signatures)


def load_amendments(paths: list[Path]) -> list[bytes]:
    """Return the amendments in files and in directories of .json files, each after those that it names."""
    encodings: dict[bytes, list[bytes]] = {}  # The copies of one amendment can have different signers.
    dependencies = {}
    for path in paths:
        is_directory = path.is_dir()
        for file in sorted(path.iterdir()) if is_directory else [path]:
            if is_directory and (file.suffix.lower() != ".json" or file.name.startswith(".")):
                continue
            try:
                if encoding := encode_amendment(file.read_bytes()):
                    update = decode_whole(encoding, read_update)
                    encodings.setdefault(update.hash, []).append(encoding)
                    dependencies[update.hash] = update.list_dependencies()
            except InvalidError as error:
                raise InvalidError(f"{file}: {error}") from error
    ordered = []
    while encodings:  # Hashes form no cycle, so each pass takes at least one.
        for update_hash in list(encodings):
            if encodings.keys().isdisjoint(dependencies[update_hash]):
                ordered.extend(encodings.pop(update_hash))
    return ordered


def omit_void_amendments(genesis_file: bytes, encodings: list[bytes]) -> list[bytes]:
    """Return those of encodings that are in effect. A change of governors without effect is an error."""
    roster = Roster(genesis_file)
    for encoding in encodings:
        roster.apply_update(encoding)
    roster.finish_updates(update.hash for update in roster.amendments.values() if not update.get_governor_change())
    return [each for each in encodings if decode_whole(each, read_update).hash in roster.effective_hashes]
