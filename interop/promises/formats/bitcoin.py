"""Transactions, their signature hashes of BIP 143 and BIP 341, and PSBTs of version 0 (BIP 174 and BIP 371)."""

import hashlib
import struct
from typing import NamedTuple

from formats.derivation import compute_key_hash, derive_output_key, hash_tagged

VERSION, SEQUENCE, LOCK_TIME = struct.pack("<I", 2), struct.pack("<I", 0xFFFFFFFD), bytes(4)
FieldMap = dict[bytes, bytes]


def encode_sized(data: bytes) -> bytes:
    """data has at most 65,535 bytes."""
    return (bytes([len(data)]) if len(data) < 253 else struct.pack("<BH", 253, len(data))) + data


def hash_once(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash_twice(data: bytes) -> bytes:
    return hash_once(hash_once(data))


def build_script(public_key: bytes, is_taproot: bool) -> bytes:
    return b"\x51\x20" + derive_output_key(public_key) if is_taproot else b"\x00\x14" + compute_key_hash(public_key)


class Output(NamedTuple):
    amount: int
    script: bytes

    def encode_output(self) -> bytes:
        return struct.pack("<q", self.amount) + encode_sized(self.script)


class Transaction(NamedTuple):
    """It has fewer than 253 inputs and outputs. spent_outputs has an element for each of outpoints."""

    outpoints: list[bytes]
    outputs: list[Output]
    spent_outputs: list[Output]

    def encode_outputs(self) -> bytes:
        return b"".join(output.encode_output() for output in self.outputs)

    def encode_transaction(self) -> bytes:
        inputs = bytes([len(self.outpoints)]) + b"".join(outpoint + b"\0" + SEQUENCE for outpoint in self.outpoints)
        return VERSION + inputs + bytes([len(self.outputs)]) + self.encode_outputs() + LOCK_TIME

    def compute_hash(self) -> bytes:
        """Return the transaction ID in the byte order of an outpoint."""
        return hash_twice(self.encode_transaction())

    def compute_segwit_sighash(self, index: int) -> bytes:
        """Return the digest of a P2WPKH input with SIGHASH_ALL."""
        amount, script = self.spent_outputs[index]
        fields = [
            VERSION,
            hash_twice(b"".join(self.outpoints)),
            hash_twice(SEQUENCE * len(self.outpoints)),
            self.outpoints[index],
            encode_sized(b"\x76\xa9\x14" + script[2:] + b"\x88\xac"),
            struct.pack("<q", amount),
            SEQUENCE,
            hash_twice(self.encode_outputs()),
            LOCK_TIME,
            struct.pack("<I", 1),
        ]
        return hash_twice(b"".join(fields))

    def compute_taproot_sighash(self, index: int) -> bytes:
        """Return the message of a key spend with SIGHASH_DEFAULT."""
        lists = [
            b"".join(self.outpoints),
            b"".join(struct.pack("<q", output.amount) for output in self.spent_outputs),
            b"".join(encode_sized(output.script) for output in self.spent_outputs),
            SEQUENCE * len(self.outpoints),
            self.encode_outputs(),
        ]
        hashes = b"".join(map(hash_once, lists))
        return hash_tagged(b"TapSighash", b"\0\0" + VERSION + LOCK_TIME + hashes + struct.pack("<BI", 0, index))


def encode_origin(root_key: bytes, path: list[int]) -> bytes:
    return compute_key_hash(root_key)[:4] + struct.pack(f"<{len(path)}I", *path)


def encode_psbt(transaction: Transaction, field_maps: list[FieldMap]) -> bytes:
    """field_maps has the maps of all inputs, and then those of all outputs."""
    return b"psbt\xff" + b"".join(
        b"".join(encode_sized(key) + encode_sized(value) for key, value in fields.items()) + b"\0"
        for fields in [{b"\0": transaction.encode_transaction()}, *field_maps]
    )
