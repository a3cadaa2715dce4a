"""Ed25519, secp256k1 and P-256 on Python's integers. The arithmetic is variable-time: use it only in tests."""

import abc
import functools
import itertools
from typing import Literal

Point = tuple[int, ...]


class Curve(abc.ABC):
    prime: int
    order: int
    identity: Point
    generator_hex: str
    byte_order: Literal["little", "big"]

    @abc.abstractmethod
    def add_points(self, left: Point, right: Point) -> Point: ...

    @abc.abstractmethod
    def decode_point(self, data: bytes) -> Point: ...

    @abc.abstractmethod
    def encode_point(self, point: Point) -> bytes: ...

    def decode_scalar(self, data: bytes) -> int:
        return int.from_bytes(data, self.byte_order)

    def multiply_point(self, scalar: int, point: Point) -> Point:
        result = self.identity
        while scalar:
            if scalar & 1:
                result = self.add_points(result, point)
            point, scalar = self.add_points(point, point), scalar >> 1
        return result

    @functools.cached_property
    def generator_table(self) -> list[list[Point]]:
        """Row i holds 0 to 256 times 256^i times the generator."""
        table, base = [], self.decode_point(bytes.fromhex(self.generator_hex))
        for _ in range(32):
            table.append([self.identity, *itertools.accumulate([base] * 256, self.add_points)])
            base = table[-1][256]
        return table

    def multiply_generator(self, scalar: int) -> Point:
        digits = (scalar % self.order).to_bytes(32, "little")
        return functools.reduce(
            self.add_points, (row[digit] for row, digit in zip(self.generator_table, digits, strict=True))
        )

    def combine_points(self, generator_scalar: int, scalar: int, point: Point) -> Point:
        """Return generator_scalar times the generator, plus scalar times point."""
        return self.add_points(
            self.multiply_generator(generator_scalar), self.multiply_point(scalar % self.order, point)
        )


class Ed25519(Curve):
    """Points are in extended coordinates."""

    prime = 2**255 - 19
    order = 2**252 + 27742317777372353535851937790883648493
    d = -121665 * pow(121666, -1, prime) % prime
    identity = (0, 1, 1, 0)
    byte_order = "little"
    generator_hex = "58" + "66" * 31

    def add_points(self, left: Point, right: Point) -> Point:
        (x1, y1, z1, t1), (x2, y2, z2, t2), p = left, right, self.prime
        a, b = (y1 - x1) * (y2 - x2) % p, (y1 + x1) * (y2 + x2) % p
        c, d = 2 * t1 * t2 * self.d % p, 2 * z1 * z2 % p
        return (b - a) * (d - c) % p, (d + c) * (b + a) % p, (d - c) * (d + c) % p, (b - a) * (b + a) % p

    def decode_point(self, data: bytes) -> Point:
        value, p = int.from_bytes(data, "little"), self.prime
        y = value & (2**255 - 1)
        square = (y * y - 1) * pow(self.d * y * y + 1, -1, p) % p
        x = pow(square, (p + 3) // 8, p)
        if x * x % p != square:
            x = x * pow(2, (p - 1) // 4, p) % p
        if x * x % p != square:
            raise ValueError(f"{data.hex()} is not on Ed25519")
        x = x if x & 1 == value >> 255 else p - x
        return x, y, 1, x * y % p

    def encode_point(self, point: Point) -> bytes:
        inverse = pow(point[2], -1, self.prime)
        x, y = point[0] * inverse % self.prime, point[1] * inverse % self.prime
        return (y | (x & 1) << 255).to_bytes(32, "little")


class Secp256k1(Curve):
    """Points are in projective coordinates."""

    prime = 2**256 - 2**32 - 977
    order = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
    identity = (0, 1, 0)
    byte_order = "big"
    generator_hex = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"

    def add_points(self, left: Point, right: Point) -> Point:
        """Use the complete formulas for a = 0 and b = 7 of Renes, Costello and Batina."""
        (x1, y1, z1), (x2, y2, z2), p = left, right, self.prime
        xx, yy, zz = x1 * x2 % p, y1 * y2 % p, 21 * z1 * z2 % p
        xy, yz, xz = (x1 * y2 + x2 * y1) % p, (y1 * z2 + y2 * z1) % p, (x1 * z2 + x2 * z1) % p
        return (
            (xy * (yy - zz) - 21 * yz * xz) % p,
            ((yy + zz) * (yy - zz) + 63 * xx * xz) % p,
            (yz * (yy + zz) + 3 * xx * xy) % p,
        )

    def decode_point(self, data: bytes) -> Point:
        x, p = int.from_bytes(data[1:], "big"), self.prime
        y = pow(x**3 + 7, (p + 1) // 4, p)
        if (y * y - x**3 - 7) % p:
            raise ValueError(f"{data.hex()} is not on secp256k1")
        return x, (y if y & 1 == data[0] & 1 else p - y), 1

    def encode_point(self, point: Point) -> bytes:
        """Return the compressed form, or a zero byte for the identity."""
        if point[2] == 0:
            return b"\0"
        inverse = pow(point[2], -1, self.prime)
        x, y = point[0] * inverse % self.prime, point[1] * inverse % self.prime
        return bytes([2 + y % 2]) + x.to_bytes(32, "big")


class P256(Curve):
    """Points are in affine coordinates, and their encoding is uncompressed."""

    prime = 2**256 - 2**224 + 2**192 + 2**96 - 1
    order = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
    identity = ()
    byte_order = "big"
    generator_hex = (
        "046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
        "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"
    )

    def add_points(self, left: Point, right: Point) -> Point:
        if not left or not right:
            return left or right
        (x1, y1), (x2, y2), p = left, right, self.prime
        if x1 == x2 and y1 != y2:
            return self.identity
        slope = (3 * x1 * x1 - 3) * pow(2 * y1, -1, p) if x1 == x2 else (y2 - y1) * pow(x2 - x1, -1, p)
        x = (slope * slope - x1 - x2) % p
        return x, (slope * (x1 - x) - y1) % p

    def decode_point(self, data: bytes) -> Point:
        return int.from_bytes(data[1:33], "big"), int.from_bytes(data[33:], "big")

    def encode_point(self, point: Point) -> bytes:
        return b"\4" + b"".join(coordinate.to_bytes(32, "big") for coordinate in point)


ED25519, SECP256K1, SECP256R1 = Ed25519(), Secp256k1(), P256()
CURVES: dict[str, Curve] = {"ed25519": ED25519, "secp256k1": SECP256K1}


@functools.cache
def verify_share(curve_name: str, commitments: tuple[str, ...], index: int, share_hex: str) -> bool:
    """Return whether share_hex is the value at index of the polynomial with these Feldman commitments."""
    curve = CURVES[curve_name]
    expected = curve.identity
    for commitment in reversed(commitments):
        expected = curve.add_points(
            curve.multiply_point(index, expected), curve.decode_point(bytes.fromhex(commitment))
        )
    actual = curve.multiply_generator(curve.decode_scalar(bytes.fromhex(share_hex)))
    return curve.encode_point(actual) == curve.encode_point(expected)
