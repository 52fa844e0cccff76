"""Headers, signed ranges, attestations and equivocation proofs."""

from typing import NamedTuple

from codec import MAX_SEQUENCE, BlockID, InvalidError, Reader, check_bounds, compute_hash, decode_whole, require
from roster import Roster

EMPTY, POINTERS, TAGS, CREDENTIAL = 1, 2, 4, 8
VERSION_FLAGS = 0x20


class Credential(NamedTuple):
    member: bytes
    signing_key: bytes
    first_sequence: int
    root_key: bytes
    signature: bytes


class Block(NamedTuple):
    id: BlockID
    commitment: bytes | None
    references: list[BlockID]
    tags: list[bytes]
    credential: Credential | None


class Range(NamedTuple):
    predecessor: BlockID
    blocks: list[Block]
    signature: bytes
    signing_key: bytes = b""  # Set once the signature is verified.

    def list_attested_ids(self) -> list[BlockID]:
        return [self.predecessor, *(block.id for block in self.blocks)]


def read_credential(reader: Reader, creator: bytes, sequence: int) -> Credential:
    """Read a credential that must be usable for the creator's block at sequence."""
    member, signing_key, first_sequence, root_key, signature = map(reader.read_fixed, (8, 32, 8, 32, 64))
    require(member == creator, f"credential of {member.hex()} is used by {creator.hex()}")
    lower_bound = check_bounds("first_sequence of the credential", int.from_bytes(first_sequence), 1, sequence)
    return Credential(member, signing_key, lower_bound, root_key, signature)


def read_block(reader: Reader, predecessor: BlockID) -> Block:
    creator, sequence, start = predecessor.creator, predecessor.sequence + 1, reader.offset
    flags = reader.read_u8()
    require(flags & 0xF0 == VERSION_FLAGS, f"flags {flags:#x} are not those of version 1")

    def read_count(flag: int, name: str) -> int:
        return check_bounds(name, reader.read_u8(), 1, 64) if flags & flag else 0

    commitment = None if flags & EMPTY else reader.read_fixed(32)
    references = []
    for _ in range(read_count(POINTERS, "pointer count")):
        target_creator = reader.read_fixed(8)
        target_sequence, is_reference = divmod(reader.read_varint("pointer"), 2)
        check_bounds(
            "pointer sequence", target_sequence, 1, sequence - 1 if target_creator == creator else MAX_SEQUENCE
        )
        target = BlockID(target_creator, target_sequence, reader.read_fixed(32))
        if is_reference:
            references.append(target)
    tags = [reader.read_fixed(32) for _ in range(read_count(TAGS, "tag count"))]
    credential = read_credential(reader, creator, sequence) if flags & CREDENTIAL else None
    require(credential or sequence > 1, "block 1 has no credential")

    body = reader.data[start : reader.offset]
    block_hash = compute_hash("header", creator, sequence.to_bytes(8), predecessor.hash, body)
    return Block(BlockID(creator, sequence, block_hash), commitment, references, tags, credential)


def read_range(reader: Reader) -> Range:
    creator = reader.read_fixed(8)
    first = reader.read_varint("first sequence", 1, MAX_SEQUENCE)
    count = reader.read_varint("block count", 1, min(2048, MAX_SEQUENCE - first + 1))
    predecessor = BlockID(creator, first - 1, reader.read_fixed(32))

    def read_blocks(bodies: Reader) -> list[Block]:
        blocks = [read_block(bodies, predecessor)]
        while len(blocks) < count:
            blocks.append(read_block(bodies, blocks[-1].id))
        return blocks

    return Range(predecessor, decode_whole(reader.read_bytes("bodies", 1, 65_536), read_blocks), reader.read_fixed(64))


def verify_credential(roster: Roster, credential: Credential) -> None:
    member, signing_key, first_sequence, root_key, signature = credential
    require(
        root_key in roster.get_member(member).list_root_keys(), f"{root_key.hex()} is no root key of {member.hex()}"
    )
    message = roster.network_id + member + signing_key + first_sequence.to_bytes(8) + root_key
    roster.check_signature(root_key, "credential", message, signature)


def read_verified_attestation(reader: Reader, roster: Roster) -> Range:
    signed = read_range(reader)
    last = signed.blocks[-1].id
    credential = read_credential(reader, last.creator, last.sequence)
    check_bounds("block count", len(signed.blocks), 1, roster.max_blocks_per_signature)
    if signed.predecessor.sequence == 0:
        require(signed.predecessor.hash == roster.network_id, "block 1 does not follow the network ID")
    inner_credentials = [block.credential for block in signed.blocks if block.credential]
    require(inner_credentials[-1:] in ([], [credential]), f"credential is not the one in effect at {last}")
    for each_credential in {credential, *inner_credentials}:
        verify_credential(roster, each_credential)
    roster.check_signature(
        credential.signing_key, "signature", roster.network_id + last.encode_fixed(), signed.signature
    )
    return signed._replace(signing_key=credential.signing_key)


def check_signing_keys(ranges: list[Range]) -> None:
    """Require that the keys of verified ranges without a conflict fit one chain per creator."""
    blocks = {block.id: block for signed in ranges for block in signed.blocks}
    keys_by_block = {block.id: {block.credential.signing_key} for block in blocks.values() if block.credential}
    for signed in ranges:
        keys_by_block.setdefault(signed.blocks[-1].id, set()).add(signed.signing_key)
    histories: dict[bytes, list[bytes]] = {}
    known_positions: set[tuple[bytes, int]] = set()  # Where the key in effect is known.
    for block_id, block in sorted(blocks.items()):
        history = histories.setdefault(block_id.creator, [])
        keys = keys_by_block.get(block_id, set())
        if not block.credential and (block_id.creator, block_id.sequence - 1) in known_positions:
            keys = keys | {history[-1]}
        require(len(keys) <= 1, f"block {block_id} is signed by a key that is not in effect there")
        for key in keys:
            require(key not in history[:-1], f"signing key of block {block_id} is retired")
            if key not in history:
                history.append(key)
            known_positions.add(block_id[:2])


def find_conflict(first: Range, second: Range) -> tuple[BlockID, BlockID]:
    """Return the two IDs at the lowest sequence where verified ranges differ."""
    second_ids = {block_id[:2]: block_id for block_id in second.list_attested_ids()}
    for block_id in first.list_attested_ids():
        other_id = second_ids.get(block_id[:2], block_id)
        if other_id != block_id and block_id.sequence >= 1:
            return block_id, other_id
    raise InvalidError("attestations do not conflict")
