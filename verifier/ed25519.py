"""Ed25519 verification under the two rules of docs/format.md.

Libraries differ on exactly the crafted inputs that the rules define, so the curve arithmetic is written out.
It handles public values only and is not constant-time.
"""

import functools
import hashlib

RULES = ("zip215", "cofactorless")  # Indexed by their binary value.

P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
SQUARE_ROOT_OF_MINUS_ONE = pow(2, (P - 1) // 4, P)

Point = tuple[int, int, int, int]  # Extended coordinates (X, Y, Z, T): x = X/Z, y = Y/Z, xy = T/Z.
IDENTITY: Point = (0, 1, 1, 0)


def add_points(first: Point, second: Point) -> Point:
    """Add two points with the complete formulas of RFC 8032, section 5.1.4."""
    x1, y1, z1, t1 = first
    x2, y2, z2, t2 = second
    a, b = (y1 - x1) * (y2 - x2) % P, (y1 + x1) * (y2 + x2) % P
    c, d = 2 * D * t1 * t2 % P, 2 * z1 * z2 % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def negate_point(point: Point) -> Point:
    x, y, z, t = point
    return -x % P, y, z, -t % P


def has_small_order(point: Point) -> bool:
    """Report whether [8]point is the identity."""
    for _ in range(3):
        point = add_points(point, point)
    return point[0] == 0 and point[1] == point[2]


def encode_point(point: Point) -> bytes:
    z_inverse = pow(point[2], -1, P)
    x, y = point[0] * z_inverse % P, point[1] * z_inverse % P
    return (y | (x & 1) << 255).to_bytes(32, "little")


def decode_point(encoding: bytes) -> Point | None:
    """Decode a canonical or non-canonical encoding; return None if it is not on the curve."""
    parity, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    y %= P
    x_squared = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(x_squared, (P + 3) // 8, P)
    if x * x % P != x_squared:
        x = x * SQUARE_ROOT_OF_MINUS_ONE % P
    if x * x % P != x_squared:
        return None
    if x & 1 != parity:
        x = -x % P
    return x, y, 1, x * y % P


@functools.cache
def decode_key(key: bytes) -> Point | None:
    """Return the point of a valid key, and None for any other."""
    point = decode_point(key)
    if point is None or encode_point(point) != key or has_small_order(point):
        return None
    return point


BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
BASE_Y = 4 * pow(5, -1, P) % P
BASE: Point = (BASE_X, BASE_Y, 1, BASE_X * BASE_Y % P)


@functools.lru_cache(maxsize=4096)  # Many attestations repeat one credential.
def verify_signature(rule: str, key: bytes, message: bytes, signature: bytes) -> bool:
    key_point = decode_key(key)
    r_encoding, s = signature[:32], int.from_bytes(signature[32:], "little")
    if key_point is None or s >= L:
        return False
    k = int.from_bytes(hashlib.sha512(r_encoding + key + message).digest(), "little") % L

    # [s]B - [k]A, with one sequence of doublings for both terms.
    negated_key = negate_point(key_point)
    addends = {(1, 0): BASE, (0, 1): negated_key, (1, 1): add_points(BASE, negated_key)}
    result = IDENTITY
    for bit_index in reversed(range(L.bit_length())):
        result = add_points(result, result)
        if addend := addends.get((s >> bit_index & 1, k >> bit_index & 1)):
            result = add_points(result, addend)

    if rule == "cofactorless":
        return encode_point(result) == r_encoding
    r_point = decode_point(r_encoding)
    return r_point is not None and has_small_order(add_points(result, negate_point(r_point)))
