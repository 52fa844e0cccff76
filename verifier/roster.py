"""The genesis file and roster updates."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import ed25519
from codec import (
    KEY_ALGORITHM,
    MAX_SEQUENCE,
    BlockID,
    InvalidError,
    Reader,
    check_ascending,
    check_bounds,
    check_type,
    compute_hash,
    decode_whole,
    encode_domain,
    encode_list,
    encode_text,
    encode_varint,
    match_string,
    parse_hex,
    parse_json,
    parse_list,
    parse_object,
    require,
)

ADMIT, REVOKE, REPLACE_ROOT_KEY, CHANGE_GOVERNORS, ACTIVATE_FORMAT, UPDATE_ENDPOINTS = range(1, 7)
REMOVE_GOVERNOR, RAISE_QUOTA, VOTE, REMOVE_IN_EPOCH, ASSIGN_REGIONS = range(7, 12)
ORDERED_VERSION, REGIONS_VERSION = 3, 4
MAX_UPDATE_BYTES = 262_144


class Description(NamedTuple):
    name: str
    role: str
    root_key: bytes
    endpoints: list[str]

    def compute_member_id(self) -> bytes:
        return compute_hash("member", self.root_key)[:8]


class Governance(NamedTuple):
    threshold: int
    keys: dict[bytes, str]  # With the governors' names.


class KeyStatement(NamedTuple):
    """A root key with its endpoints. The greatest statement about a member is in effect."""

    generation: int
    root_key: bytes
    serial: int
    update_hash: bytes
    endpoints: list[str]


class KeyChange(NamedTuple):
    member_id: bytes
    statement: KeyStatement


class GovernorChange(NamedTuple):
    governance: Governance
    ratified_hashes: list[bytes]


class QuotaIncrease(NamedTuple):
    member_id: bytes  # Empty for all members.


Change = Description | BlockID | KeyChange | GovernorChange | QuotaIncrease | int


class Update(NamedTuple):
    version: int
    kind: int
    network_id: bytes
    authority: bytes
    removals: list[bytes]
    changes: list[Change]
    hash: bytes
    signatures: list[tuple[bytes, bytes]]

    def get_governor_change(self) -> GovernorChange | None:
        last = self.changes[-1]
        return last if isinstance(last, GovernorChange) else None

    def list_dependencies(self) -> list[bytes]:
        change = self.get_governor_change()
        return [self.authority, *self.removals, *(change.ratified_hashes if change else [])]

    def starts_epoch(self) -> bool:
        return self.kind in (CHANGE_GOVERNORS, REMOVE_GOVERNOR)

    def only_grants(self) -> bool:
        return not isinstance(self.changes[0], BlockID) and self.get_governor_change() is None

    def crosses_epochs(self) -> bool:
        return self.version == ORDERED_VERSION and isinstance(self.changes[0], BlockID)

    def has_enough_signers(self, in_office: Governance, is_legacy: bool) -> bool:
        required = in_office.threshold
        if is_legacy and isinstance(self.changes[0], BlockID):
            required = max(required - 1, (len(in_office.keys) + 1) // 2)
        return self.count_signers(in_office) >= required

    def count_signers(self, in_office: Governance) -> int:
        return sum(key in in_office.keys for key, _ in self.signatures)


@dataclass
class Member:
    description: Description
    admission_hash: bytes  # Empty for a founder, which therefore wins over any admission.
    statements: list[KeyStatement] = field(default_factory=list)
    last_good_block: BlockID | None = None

    def list_root_keys(self) -> set[bytes]:
        return {self.description.root_key, *(statement.root_key for statement in self.statements)}

    def get_current_statement(self) -> KeyStatement:
        return max([KeyStatement(0, self.description.root_key, 0, b"", self.description.endpoints), *self.statements])


def read_valid_key(reader: Reader) -> bytes:
    key = reader.read_key()
    require(ed25519.decode_key(key), f"key {key.hex()} is not a valid key")
    return key


def read_endpoints(reader: Reader) -> list[str]:
    endpoints = reader.read_list("endpoints", 0, 3, lambda reader: reader.read_text("endpoint"))
    require(len(endpoints) in (0, 3), f"member has {len(endpoints)} endpoints, expected 0 or 3")
    for endpoint in endpoints:
        match = re.fullmatch(r"(?:[^ /\[\]:]+|\[[^ /\[\]]+\]):([0-9]+)", endpoint)
        require(match and 1 <= int(match[1]) <= 65535, f"endpoint {endpoint!r} is not HOST:PORT")
    return endpoints


def read_description(reader: Reader) -> Description:
    return Description(
        reader.read_text("name"), reader.read_text("role"), read_valid_key(reader), read_endpoints(reader)
    )


def read_governance(reader: Reader) -> Governance:
    threshold = reader.read_varint("threshold")
    governors = reader.read_list(
        "governors", 1, 1024, lambda reader: (reader.read_text("name"), read_valid_key(reader))
    )
    keys, names = [key for _, key in governors], {key: name for name, key in governors}
    check_ascending("governor keys", keys)
    return Governance(check_bounds("threshold", threshold, len(keys) // 2 + 1, len(keys)), names)


def read_quota(reader: Reader) -> None:
    reader.read_varint("base_bytes", 2**20, 2**53 - 1)
    reader.read_varint("bytes_per_second", 1, 2**53 - 1)


def read_region(reader: Reader) -> bytes:
    """Return the member's ID. No bundle depends on its region."""
    member_id = reader.read_fixed(8)
    check_bounds("length of the region", len(reader.read_text("region").encode()), 1, 32)
    return member_id


def read_changes(reader: Reader, kind: int) -> list[Change]:
    if kind not in (REMOVE_GOVERNOR, REMOVE_IN_EPOCH):
        return [read_change(reader, kind)]
    cause_kind = check_bounds("kind of the cause", reader.read_u8(), REVOKE, REPLACE_ROOT_KEY)
    return [read_change(reader, cause_kind), read_change(reader, CHANGE_GOVERNORS)]


def read_change(reader: Reader, kind: int) -> Change:
    if kind == ADMIT:
        description = read_description(reader)
        reader.read_fixed(8 * check_bounds("predecessor flag", reader.read_u8(), 0, 1))
        return description
    if kind == REVOKE:
        return BlockID(reader.read_fixed(8), reader.read_varint("sequence", 0, MAX_SEQUENCE), reader.read_fixed(32))
    if kind == CHANGE_GOVERNORS:
        governance = read_governance(reader)
        hashes = reader.read_list("ratified amendments", 0, MAX_UPDATE_BYTES, lambda reader: reader.read_fixed(32))
        check_ascending("ratified amendments", hashes)
        return GovernorChange(governance, hashes)
    if kind == ACTIVATE_FORMAT:
        return reader.read_varint("format version", 1, 7)
    if kind == ASSIGN_REGIONS:
        serial = reader.read_varint("serial", 1, 2**53 - 1)
        check_ascending("members of the regions", reader.read_list("regions", 0, 4096, read_region))
        return serial
    if kind == RAISE_QUOTA:
        read_quota(reader)
        return QuotaIncrease(reader.read_fixed(8 * check_bounds("member flag", reader.read_u8(), 0, 1)))
    member_id = reader.read_fixed(8)
    generation = reader.read_varint("generation", 1 if kind == REPLACE_ROOT_KEY else 0, 2**53 - 1)
    root_key, endpoints = read_valid_key(reader), read_endpoints(reader)
    serial = reader.read_varint("serial", 1, 2**53 - 1) if kind == UPDATE_ENDPOINTS else 0
    return KeyChange(member_id, KeyStatement(generation, root_key, serial, b"", endpoints))


def read_update(reader: Reader) -> Update:
    version = check_bounds("update version", reader.read_u8(), 1, REGIONS_VERSION)
    kind = check_bounds("update kind", reader.read_u8(), ADMIT, ASSIGN_REGIONS)
    require((kind == ASSIGN_REGIONS) == (version == REGIONS_VERSION), f"update of kind {kind} has version {version}")
    require(kind != VOTE, "update is a vote")
    network_id, authority = reader.read_fixed(32), reader.read_fixed(32)
    removals = []
    if version > 1:
        removals = reader.read_list("removals", int(version < ORDERED_VERSION), 1024, lambda each: each.read_fixed(32))
    require(len(set(removals)) == len(removals), "update lists a removal twice")
    require(version == 1 or kind != UPDATE_ENDPOINTS, f"endpoint update has version {version}")
    changes = read_changes(reader, kind)
    update_hash = compute_hash("update", reader.data[: reader.offset])
    signatures = reader.read_list("signatures", 0, 1024, lambda reader: (reader.read_key(), reader.read_fixed(64)))
    check_ascending("keys of the signatures", [key for key, _ in signatures])
    return Update(version, kind, network_id, authority, removals, changes, update_hash, signatures)


def encode_json_text(value: object) -> bytes:
    return encode_text(check_type(value, str))


def encode_json_integer(value: object) -> bytes:
    return encode_varint(check_bounds("integer", check_type(value, int), 0, 2**64 - 1))


def encode_json_key(value: object) -> bytes:
    return KEY_ALGORITHM + parse_hex(match_string(value, "ed25519:(.*)", "an Ed25519 key")[1])


def encode_json_member(value: object) -> tuple[bytes, bytes]:
    """Return the member's sort key and its description."""
    fields = parse_object(value, "name role root_key", "endpoints")
    key, endpoints = encode_json_key(fields["root_key"]), parse_list(fields.get("endpoints", []), encode_json_text)
    return key, encode_json_text(fields["name"]) + encode_json_text(fields["role"]) + key + encode_list(endpoints)


def encode_json_governor(value: object) -> tuple[bytes, bytes]:
    """Return the governor's sort key and its encoding."""
    fields = parse_object(value, "name key")
    key = encode_json_key(fields["key"])
    return key, encode_json_text(fields["name"]) + key


def encode_json_governance(value: object) -> bytes:
    fields = parse_object(value, "threshold governors")
    governors = [encoding for _, encoding in sorted(parse_list(fields["governors"], encode_json_governor))]
    return encode_json_integer(fields["threshold"]) + encode_list(governors)


def encode_genesis(data: bytes) -> bytes:
    """Translate a genesis file to the input of its hash. The binary reader then checks the limits."""
    genesis = parse_object(parse_json(data), "format name settings members governance", "network_id")
    require(genesis["format"] == "lace-genesis/1", f"genesis has the format {genesis['format']!r}")
    settings = parse_object(genesis["settings"], "max_blocks_per_signature max_group_bytes signature_rule", "quota")
    rule = match_string(settings["signature_rule"], "|".join(ed25519.RULES), "a signature rule")[0]
    encoding = (
        encode_json_text(genesis["name"])
        + encode_json_integer(settings["max_blocks_per_signature"])
        + encode_json_integer(settings["max_group_bytes"])
        + bytes([ed25519.RULES.index(rule.lower())])
        + encode_list([encoding for _, encoding in sorted(parse_list(genesis["members"], encode_json_member))])
        + encode_json_governance(genesis["governance"])
    )
    if "quota" in settings:
        quota = parse_object(settings["quota"], "base_bytes bytes_per_second")
        encoding += encode_json_integer(quota["base_bytes"]) + encode_json_integer(quota["bytes_per_second"])
    if "network_id" in genesis:
        require(parse_hex(genesis["network_id"]) == compute_hash("genesis", encoding), "network_id does not match")
    return encoding


class Roster:
    def __init__(self, genesis_file: bytes) -> None:
        reader = Reader(encode_genesis(genesis_file))
        self.network_id = self.authority = compute_hash("genesis", reader.data)
        reader.read_text("network name")
        self.max_blocks_per_signature = reader.read_varint("max_blocks_per_signature", 1, 2048)
        reader.read_varint("max_group_bytes", 131_072, 16_777_216)
        self.signature_rule = ed25519.RULES[reader.read_u8()]
        founders = reader.read_list("members", 1, 4096, read_description)
        self.governance = self.founding_governance = read_governance(reader)
        if reader.offset < len(reader.data):
            read_quota(reader)
        self.signers_by_amendment: dict[bytes, Governance] = {}
        self.amendments: dict[bytes, Update] = {}
        self.endpoint_updates: list[KeyChange] = []
        self.removals: list[bytes] = []  # Beside self.authority. self.governance is the set that they leave.
        self.effective_hashes = {self.network_id}
        self.members: dict[bytes, Member] = {}
        self.awaiting_admission: list[Update] = []
        for description in founders:
            self.admit_member(description, b"")
        name_count = len({description.name for description in founders})
        require(name_count == len(self.members) == len(founders), "genesis repeats a member's name or ID")

    def check_signature(self, key: bytes, domain: str, message: bytes, signature: bytes) -> None:
        is_valid = ed25519.verify_signature(self.signature_rule, key, encode_domain(domain) + message, signature)
        require(is_valid, f"signature by {key.hex()} in the domain {domain!r} is invalid")

    def get_member(self, member_id: bytes) -> Member:
        require(member_id in self.members, f"member {member_id.hex()} is unknown")
        return self.members[member_id]

    def is_revoked(self, block_id: BlockID) -> bool:
        last_good = self.get_member(block_id.creator).last_good_block
        return last_good is not None and block_id.sequence >= last_good.sequence and block_id != last_good

    def admit_member(self, description: Description, admission_hash: bytes) -> None:
        member = self.members.setdefault(description.compute_member_id(), Member(description, admission_hash))
        require(description.root_key in member.list_root_keys(), f"ID of {description.name!r} is another member's")
        if admission_hash < member.admission_hash:
            member.description, member.admission_hash = description, admission_hash

    def get_epoch(self, authority: bytes) -> bytes:
        while authority != self.network_id and self.amendments[authority].kind == REMOVE_IN_EPOCH:
            authority = self.amendments[authority].authority
        return authority

    def is_legacy(self, authority: bytes) -> bool:
        change = self.amendments.get(authority)
        return change is not None and change.kind == REMOVE_IN_EPOCH and change.version < ORDERED_VERSION

    def get_governance(self, authority: bytes) -> Governance:
        if authority == self.network_id:
            return self.founding_governance
        change = self.amendments[authority].get_governor_change() if authority in self.amendments else None
        if change is None:
            raise InvalidError(f"update has the authority {authority.hex()}")
        return change.governance

    def apply_update(self, encoding: bytes) -> None:
        """Take the next update, or the new signatures of a known amendment. Call finish_updates after the last."""
        check_bounds("size of the update", len(encoding), 0, MAX_UPDATE_BYTES)
        update = decode_whole(encoding, read_update)
        known_signatures = dict(self.amendments[update.hash].signatures) if update.hash in self.amendments else {}
        if known_signatures and all(key in known_signatures for key, _ in update.signatures):
            return
        require(update.network_id == self.network_id, "update belongs to another network")
        if isinstance(move := update.changes[0], KeyChange) and update.kind == UPDATE_ENDPOINTS:
            require(update.authority == self.network_id, f"update has the authority {update.authority.hex()}")
            self.check_signers(update, Governance(1, {move.statement.root_key: ""}))
            self.endpoint_updates.append(move._replace(statement=move.statement._replace(update_hash=update.hash)))
            return
        signers = self.find_signers(update)
        self.check_signers(update, signers)
        self.check_ratified(update)
        update = update._replace(signatures=sorted((known_signatures | dict(update.signatures)).items()))
        self.amendments[update.hash], self.signers_by_amendment[update.hash] = update, signers
        if update.get_governor_change() or update.crosses_epochs():
            self.apply_governor_changes(is_last=False)

    def find_signers(self, update: Update) -> Governance:
        signers = self.get_governance(update.authority)
        for index, removal_hash in enumerate(update.removals):
            removal = self.amendments.get(removal_hash)
            require(
                removal is not None
                and self.may_remove_governor(removal, update.authority)
                and (removal.crosses_epochs() or self.get_epoch(removal_hash) == self.get_epoch(update.authority))
                and removal.has_enough_signers(signers, self.is_legacy(update.authority)),
                "a listed removal is unknown, is of another epoch, or has too few signers",
            )
            position = [update.authority, *update.removals[:index]]
            signers = self.apply_removal(signers, self.amendments[removal_hash], position) or signers
        return signers

    def check_signers(self, update: Update, signers: Governance) -> None:
        check_bounds("signature count", len(update.signatures), signers.threshold, len(signers.keys))
        for key, signature in update.signatures:
            require(key in signers.keys, f"key {key.hex()} may not sign the update")
            self.check_signature(key, "update", update.hash, signature)

    def check_ratified(self, update: Update) -> None:
        change = update.get_governor_change()
        for ratified_hash in change.ratified_hashes if change else []:
            require(ratified_hash in self.amendments, f"ratified amendment {ratified_hash.hex()} is unknown")
            ratified = self.amendments[ratified_hash]
            require(not ratified.starts_epoch(), "a ratified amendment starts an epoch")
            if update.version < ORDERED_VERSION:
                is_competitor = ratified.kind == REMOVE_IN_EPOCH and ratified.authority == update.authority
                is_foreign = self.get_epoch(ratified.authority) != self.get_epoch(update.authority)
                require(not is_competitor and not is_foreign, "a ratified amendment competes, or is of another epoch")

    def is_direct(self, update: Update) -> bool:
        return (
            update.get_governor_change() is not None
            and update.authority == self.authority
            and (update.removals == self.removals or self.is_legacy(self.authority))
        )

    def is_applicable(self, update: Update) -> bool:
        is_legacy = self.is_legacy(self.authority)
        is_of_epoch = self.get_epoch(update.authority) == self.get_epoch(self.authority)
        return (
            update.hash not in self.effective_hashes
            and not update.starts_epoch()
            and (is_of_epoch or (update.crosses_epochs() and not is_legacy))
            and self.effective_hashes.issuperset([update.authority, *update.removals])
            and update.has_enough_signers(self.governance, is_legacy)
            and (update.kind != REMOVE_IN_EPOCH or is_legacy or self.subtract_from_office(update) is not None)
        )

    def may_remove_governor(self, update: Update, authority: bytes) -> bool:
        is_ordered = authority != self.network_id and not self.is_legacy(authority)
        return update.kind == REMOVE_IN_EPOCH or (update.kind == REVOKE and update.crosses_epochs() and is_ordered)

    def is_late(self, update: Update) -> bool:
        if not self.may_remove_governor(update, self.authority) or not self.is_applicable(update):
            return False
        if change := update.get_governor_change():
            ratified = [self.amendments[each] for each in change.ratified_hashes]
            return not any(each.kind == REVOKE and self.is_late(each) for each in ratified)
        return self.subtract_from_office(update) not in (None, self.governance)

    def apply_governor_changes(self, is_last: bool) -> None:
        """Advance the position. Under a legacy authority, late removals wait until the last update is in."""
        while True:
            updates = [update for _, update in sorted(self.amendments.items())]
            if direct := next(filter(self.is_direct, updates), None):
                self.apply_amendments([direct])
                self.authority, self.removals, self.governance = direct.hash, [], self.get_governance(direct.hash)
                continue
            late = list(filter(self.is_late, updates))
            if not late or (self.is_legacy(self.authority) and not is_last):
                return
            # Among equals, max returns the first, which has the lowest hash.
            removal = max(late, key=lambda update: update.count_signers(self.governance))
            self.apply_amendments([removal])
            self.governance = self.subtract_from_office(removal) or self.governance
            self.removals.append(removal.hash)

    def finish_updates(self, optional_hashes: Iterable[bytes] = ()) -> None:
        """Apply the amendments that no change of governors has ratified. All but optional_hashes must be in effect."""
        self.apply_governor_changes(is_last=True)
        self.apply_amendments([update for _, update in sorted(self.amendments.items()) if self.is_applicable(update)])
        require(
            self.effective_hashes.union(optional_hashes).issuperset(self.amendments), "an amendment is without effect"
        )
        for member_id, statement in self.endpoint_updates:
            member = self.get_member(member_id)
            require(statement[:2] == member.get_current_statement()[:2], "root key is not the current one")
            member.statements.append(statement)

    def apply_amendments(self, updates: list[Update]) -> None:
        """Put updates into effect, admissions first, and each after the amendments that it names."""
        for update in sorted(updates, key=lambda update: update.kind != ADMIT):
            if update.hash in self.effective_hashes:
                continue
            named_hashes = [each for each in update.list_dependencies() if each not in self.effective_hashes]
            self.apply_amendments([self.amendments[each] for each in named_hashes])
            self.effective_hashes.add(update.hash)
            self.apply_change(update)

    def apply_change(self, update: Update) -> None:
        """Change the members. A change about a member that is not admitted waits for its admission."""
        match update.changes[0]:
            case Description() as description:
                self.admit_member(description, update.hash)
                deferred, self.awaiting_admission = self.awaiting_admission, []
                for each in deferred:
                    self.apply_change(each)
            case BlockID() as block_id if member := self.members.get(block_id.creator):
                member.last_good_block = min(block_id, member.last_good_block or block_id)
            case KeyChange(member_id, statement) if member_id in self.members:
                self.members[member_id].statements.append(statement._replace(update_hash=update.hash))
            case BlockID() | KeyChange():
                self.awaiting_admission.append(update)

    def list_revoked_keys(self, governance: Governance, removal: Update, position: list[bytes]) -> set[bytes]:
        """Return the root keys, at position, of those whom removal or what it ratifies revokes with version 3."""
        if not removal.crosses_epochs():
            return set()
        governor_change = removal.get_governor_change()
        ratified = [self.amendments[each] for each in governor_change.ratified_hashes] if governor_change else []
        changes = [each.changes[0] for each in (removal, *ratified) if each.crosses_epochs()]
        member_ids = {each.creator for each in changes if isinstance(each, BlockID)}
        keys = {key for key in governance.keys if compute_hash("member", key)[:8] in member_ids}
        pending, visited = list(position), {self.network_id}
        while pending:
            if (update_hash := pending.pop()) not in visited:
                visited.add(update_hash)
                update = self.amendments[update_hash]
                pending += update.list_dependencies()
                if isinstance(change := update.changes[0], KeyChange) and change.member_id in member_ids:
                    keys.add(change.statement.root_key)
        return keys

    def subtract_from_office(self, removal: Update) -> Governance | None:
        return self.apply_removal(self.governance, removal, [self.authority, *self.removals])

    def apply_removal(self, governance: Governance, removal: Update, position: list[bytes]) -> Governance | None:
        """Repeat a removal that another set has signed on the governance of position: an authority and its removals.

        Return None if no key remains.
        """
        before = self.signers_by_amendment[removal.hash].keys
        after = before if removal.kind == REVOKE else self.get_governance(removal.hash).keys
        revoked_keys = self.list_revoked_keys(governance, removal, position)
        is_of_epoch = self.get_epoch(removal.authority) == self.get_epoch(position[0])
        names = {name for key, name in before.items() if key not in after and is_of_epoch}
        removed = [
            key
            for key, name in sorted(governance.keys.items())
            if key in revoked_keys or (key not in after if key in before else name in names)
        ]
        keys = {key: name for key, name in governance.keys.items() if key not in removed}
        if removed and isinstance(removal.changes[0], KeyChange):
            keys.setdefault(removal.changes[0].statement.root_key, governance.keys[removed[0]])
        if not removed:
            return governance
        if not keys:
            return None
        is_smallest_majority = governance.threshold == len(governance.keys) // 2 + 1
        return Governance(len(keys) // 2 + 1 if is_smallest_majority else min(governance.threshold, len(keys)), keys)
