"""Ed25519 as in RFC 8032, for test signatures only."""

import hashlib

PRIME, ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME


def add_points(first, second):
    a, b = (
        (first[1] - first[0]) * (second[1] - second[0]) % PRIME,
        (first[1] + first[0]) * (second[1] + second[0]) % PRIME,
    )
    c, d = 2 * first[3] * second[3] * CURVE_D % PRIME, 2 * first[2] * second[2] % PRIME
    return (b - a) * (d - c) % PRIME, (d + c) * (b + a) % PRIME, (d - c) * (d + c) % PRIME, (b - a) * (b + a) % PRIME


def multiply_point(scalar, point):
    result = (0, 1, 1, 0)
    while scalar:
        if scalar & 1:
            result = add_points(result, point)
        point, scalar = add_points(point, point), scalar >> 1
    return result


def encode_point(point):
    inverse = pow(point[2], -1, PRIME)
    return (point[1] * inverse % PRIME | (point[0] * inverse % PRIME & 1) << 255).to_bytes(32, "little")


def decode_point(data):
    y = int.from_bytes(data, "little") & (1 << 255) - 1
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    x = pow(square, (PRIME + 3) // 8, PRIME)
    if (x * x - square) % PRIME:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if x & 1 != data[31] >> 7:
        x = PRIME - x
    return x, y, 1, x * y % PRIME


BASE_POINT = decode_point((4 * pow(5, -1, PRIME) % PRIME).to_bytes(32, "little"))


def hash_to_scalar(data):
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % ORDER


def sign_message(seed, message):
    digest = hashlib.sha512(seed).digest()
    secret, nonce = (
        int.from_bytes(digest[:32], "little") & (1 << 254) - 8 | 1 << 254,
        hash_to_scalar(digest[32:] + message),
    )
    commitment = encode_point(multiply_point(nonce, BASE_POINT))
    challenge = hash_to_scalar(commitment + encode_point(multiply_point(secret, BASE_POINT)) + message)
    return commitment + ((nonce + challenge * secret) % ORDER).to_bytes(32, "little")
