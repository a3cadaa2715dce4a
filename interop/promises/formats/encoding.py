"""The canonical encodings and hashes of docs/protocol.md."""

import base64
import functools
import hashlib
from collections.abc import Callable
from typing import TypeVar

Element = TypeVar("Element")


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def encode_uint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_uint(value >> 7)


def encode_bytes(data: bytes) -> bytes:
    return encode_uint(len(data)) + data


def compute_digest(tag: str, *fields: bytes) -> bytes:
    return hashlib.sha256(b"".join(map(encode_bytes, [f"keyforge/v1/{tag}".encode(), *fields]))).digest()


@functools.lru_cache(maxsize=16)
def compute_merkle_root(leaf_hashes: tuple[bytes, ...]) -> bytes:
    """Return the root of RFC 9162. leaf_hashes is not empty."""
    level = list(leaf_hashes)
    while len(level) > 1:
        parents = [
            hashlib.sha256(b"\1" + left + right).digest() for left, right in zip(level[::2], level[1::2], strict=False)
        ]
        level = parents + level[2 * len(parents) :]
    return level[0]


class Decoder:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_fixed(self, size: int) -> bytes:
        if self.offset + size > len(self.data):
            raise ValueError(f"{size} bytes at offset {self.offset} exceed the input of {len(self.data)} bytes")
        self.offset += size
        return self.data[self.offset - size : self.offset]

    def read_uint(self) -> int:
        byte = self.read_fixed(1)[0]
        return byte if byte < 0x80 else byte & 0x7F | self.read_uint() << 7

    def read_flag(self) -> bool:
        return self.read_uint() != 0

    def read_bytes(self) -> bytes:
        return self.read_fixed(self.read_uint())

    def read_hex(self) -> str:
        return self.read_bytes().hex()

    def read_text(self) -> str:
        return self.read_bytes().decode()

    def read_list(self, read_element: Callable[[], Element]) -> list[Element]:
        return [read_element() for _ in range(self.read_uint())]

    def read_signer(self) -> str:
        """Read a Signed structure, and return its key in hex."""
        key = self.read_hex()
        self.read_bytes()
        return key
