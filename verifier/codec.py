"""The binary and JSON notation of docs/format.md."""

import base64
import codecs
import hashlib
import json
import re
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")

MAX_SEQUENCE = 2**62 - 1
KEY_ALGORITHM = b"\x01"


class InvalidError(Exception):
    """The input violates the specification."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise InvalidError(message)


def check_bounds(name: str, value: int, minimum: int, maximum: int) -> int:
    require(minimum <= value <= maximum, f"{name} is {value}, expected {minimum} to {maximum}")
    return value


def check_ascending(name: str, values: Sequence[bytes]) -> None:
    require(all(first < second for first, second in pairwise(values)), f"{name} are repeated or out of order")


def encode_domain(name: str) -> bytes:
    return f"lace/1/{name}\0".encode()


def compute_hash(domain: str, *parts: bytes) -> bytes:
    return hashlib.sha256(encode_domain(domain) + b"".join(parts)).digest()


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_list(items: Sequence[bytes]) -> bytes:
    return encode_varint(len(items)) + b"".join(items)


def encode_text(text: str) -> bytes:
    encoding = text.encode(errors="surrogatepass")  # Reader.read_text rejects a surrogate.
    return encode_varint(len(encoding)) + encoding


def decode_utf8(encoding: bytes) -> str:
    try:
        return encoding.decode()
    except UnicodeDecodeError as error:
        raise InvalidError(f"{encoding!r} is not UTF-8") from error


class BlockID(NamedTuple):
    creator: bytes
    sequence: int
    hash: bytes

    def __str__(self) -> str:
        return f"{self.creator.hex()}:{self.sequence}:{self.hash.hex()}"

    def encode_fixed(self) -> bytes:
        return self.creator + self.sequence.to_bytes(8) + self.hash


class Reader:
    """A cursor over one binary encoding."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_fixed(self, length: int) -> bytes:
        start, self.offset = self.offset, self.offset + length
        require(self.offset <= len(self.data), "encoding is truncated")
        return self.data[start : self.offset]

    def read_u8(self) -> int:
        return self.read_fixed(1)[0]

    def read_varint(self, name: str, minimum: int = 0, maximum: int = 2**64 - 1) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.read_u8()
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                require(byte != 0 or shift == 0, f"varint of {name} is not minimal")
                return check_bounds(name, value, minimum, maximum)
        raise InvalidError(f"varint of {name} exceeds 64 bits")

    def read_bytes(self, name: str, minimum: int, maximum: int) -> bytes:
        return self.read_fixed(self.read_varint(f"length of {name}", minimum, maximum))

    def read_text(self, name: str) -> str:
        text = decode_utf8(self.read_bytes(name, 1, 255))
        forbidden = "[\0-\x1f\x7f-\x9f\u061c\u200e\u200f\u202a-\u202e\u2066-\u2069\ufffd]|^ | $"
        require(not re.search(forbidden, text), f"{name} {text!r} has a forbidden character")
        return text

    def read_list(self, name: str, minimum: int, maximum: int, read_item: Callable[["Reader"], T]) -> list[T]:
        return [read_item(self) for _ in range(self.read_varint(f"count of {name}", minimum, maximum))]

    def read_key(self) -> bytes:
        require(self.read_fixed(1) == KEY_ALGORITHM, "key has an unknown algorithm")
        return self.read_fixed(32)


def decode_whole(data: bytes, read_value: Callable[[Reader], T]) -> T:
    reader = Reader(data)
    value = read_value(reader)
    require(reader.offset == len(data), f"encoding has {len(data) - reader.offset} trailing bytes")
    return value


def parse_json(data: bytes) -> object:
    def build_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
        require(len(dict(pairs)) == len(pairs), "JSON object has a duplicate field")
        return dict(pairs)

    charset = "utf-16" if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"
    try:
        return json.loads(data.decode(charset), object_pairs_hook=build_object)
    except (ValueError, RecursionError) as error:
        raise InvalidError(f"file is not JSON: {error}") from error


def check_type(value: object, expected: type[T]) -> T:
    """Reject null, and a boolean or fraction in place of an integer, like any other wrong type."""
    if type(value) is not expected:
        raise InvalidError(f"JSON value {value!r:.40} is not of type {expected.__name__}")
    return value


def parse_object(value: object, required: str, optional: str = "") -> dict[str, Any]:
    """Check an object's fields against the space-separated names in required and optional."""
    fields = check_type(value, dict)
    missing, unknown = set(required.split()) - fields.keys(), fields.keys() - f"{required} {optional}".split()
    require(not missing, f"JSON object lacks the fields {sorted(missing)}")
    require(not unknown, f"JSON object has the unknown fields {sorted(unknown)}")
    return fields


def parse_list(value: object, parse_item: Callable[[object], T]) -> list[T]:
    return [parse_item(item) for item in check_type(value, list)]


def match_string(value: object, pattern: str, description: str) -> re.Match[str]:
    match = re.fullmatch(pattern, check_type(value, str), re.ASCII | re.IGNORECASE)
    if match is None:
        raise InvalidError(f"{value!r:.120} is not {description}")
    return match


def parse_hex(value: object, length: int = 32) -> bytes:
    return bytes.fromhex(match_string(value, f"[0-9a-f]{{{2 * length}}}", f"{length} hexadecimal bytes")[0])


def parse_base64(value: object) -> bytes:
    text = match_string(value, "[a-z0-9+/]*={0,2}", "base64")[0]
    require(len(text) % 4 == 0, "base64 is not padded")
    data = base64.b64decode(text)
    require(base64.b64encode(data).decode() == text, "base64 is not canonical")
    return data


def parse_block_id(value: object) -> BlockID:
    creator, sequence, block_hash = match_string(value, r"(\w+):0*(\d{1,19}):(\w+)", "a block ID").groups()
    return BlockID(parse_hex(creator, 8), int(sequence), parse_hex(block_hash))
