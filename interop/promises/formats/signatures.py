"""The verification of RFC 8032, BIP 340 and ECDSA signatures, and the clients' keys."""

import base64
import functools
import hashlib
import os
import pathlib
import secrets

from formats.curves import ED25519, SECP256K1, SECP256R1
from formats.derivation import hash_tagged
from formats.encoding import encode_base64

PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")
SPKI_PREFIX = bytes.fromhex("302a300506032b6570032100")
P256_PKCS8_PREFIX = bytes.fromhex("3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420")
P256_SPKI_PREFIX = bytes.fromhex("3059301306072a8648ce3d020106082a8648ce3d030107034200")


@functools.cache
def verify_ed25519(public_key: bytes, message: bytes, signature: bytes) -> bool:
    challenge = ED25519.decode_scalar(hashlib.sha512(signature[:32] + public_key + message).digest())
    response = ED25519.decode_scalar(signature[32:])
    nonce_point = ED25519.combine_points(response, -challenge, ED25519.decode_point(public_key))
    return response < ED25519.order and ED25519.encode_point(nonce_point) == signature[:32]


@functools.cache
def verify_bip340(x_only_key: bytes, message: bytes, signature: bytes) -> bool:
    challenge = SECP256K1.decode_scalar(hash_tagged(b"BIP0340/challenge", signature[:32] + x_only_key + message))
    response = SECP256K1.decode_scalar(signature[32:])
    nonce_point = SECP256K1.combine_points(response, -challenge, SECP256K1.decode_point(b"\2" + x_only_key))
    return response < SECP256K1.order and SECP256K1.encode_point(nonce_point) == b"\2" + signature[:32]


@functools.cache
def verify_ecdsa(public_key: bytes, digest: bytes, signature: bytes, recovery_id: int) -> bool:
    """Also require that s is in the lower half, and that recovery_id is the parity of the nonce point."""
    r, s, order = SECP256K1.decode_scalar(signature[:32]), SECP256K1.decode_scalar(signature[32:]), SECP256K1.order
    if not (0 < r < order and 0 < s <= order // 2):
        return False
    inverse = pow(s, -1, order)
    nonce_point = SECP256K1.combine_points(
        SECP256K1.decode_scalar(digest) * inverse, r * inverse, SECP256K1.decode_point(public_key)
    )
    return SECP256K1.encode_point(nonce_point) == bytes([2 + recovery_id]) + signature[:32]


def write_pem_file(path: pathlib.Path, label: str, content: bytes) -> None:
    path.touch(0o600)
    path.write_text(f"-----BEGIN {label}-----\n{encode_base64(content)}\n-----END {label}-----\n")


class Signer:
    """Ed25519 key in a PKCS #8 file. If path does not exist, it is created together with public_path."""

    def __init__(self, path: pathlib.Path) -> None:
        self.path = path
        self.public_path = path.with_name(path.name + ".pub")
        is_new = not path.exists()
        if is_new:
            write_pem_file(path, "PRIVATE KEY", PKCS8_PREFIX + os.urandom(32))
        digest = hashlib.sha512(base64.b64decode("".join(path.read_text().splitlines()[1:-1]))[-32:]).digest()
        self.scalar = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254
        self.nonce_prefix = digest[32:]
        self.public_key = ED25519.encode_point(ED25519.multiply_generator(self.scalar))
        self.public_key_hex = self.public_key.hex()
        if is_new:
            write_pem_file(self.public_path, "PUBLIC KEY", SPKI_PREFIX + self.public_key)

    def sign_digest(self, digest: bytes) -> str:
        """Return the signature in Base64, as the JSON API takes it."""
        nonce = ED25519.decode_scalar(hashlib.sha512(self.nonce_prefix + digest).digest())
        nonce_point = ED25519.encode_point(ED25519.multiply_generator(nonce))
        challenge = ED25519.decode_scalar(hashlib.sha512(nonce_point + self.public_key + digest).digest())
        return encode_base64(nonce_point + ((nonce + challenge * self.scalar) % ED25519.order).to_bytes(32, "little"))

    def create_signature_field(self, digest: bytes) -> dict[str, str]:
        return {"key": encode_base64(self.public_key), "value": self.sign_digest(digest)}


def encode_der_element(tag: int, content: bytes) -> bytes:
    return bytes([tag, len(content)]) + content


class P256Signer(Signer):
    """A new P-256 key, which is written to path and public_path."""

    def __init__(self, path: pathlib.Path) -> None:
        self.path = path
        self.public_path = path.with_name(path.name + ".pub")
        self.scalar = 1 + secrets.randbelow(SECP256R1.order - 1)
        self.public_key = SECP256R1.encode_point(SECP256R1.multiply_generator(self.scalar))
        self.public_key_hex = self.public_key.hex()
        write_pem_file(path, "PRIVATE KEY", P256_PKCS8_PREFIX + self.scalar.to_bytes(32, "big"))
        write_pem_file(self.public_path, "PUBLIC KEY", P256_SPKI_PREFIX + self.public_key)

    def sign_digest(self, digest: bytes) -> str:
        """Each signature of one digest differs, and s is in either half."""
        order, nonce = SECP256R1.order, 1 + secrets.randbelow(SECP256R1.order - 1)
        r = SECP256R1.multiply_generator(nonce)[0] % order
        s = (SECP256R1.decode_scalar(digest) + r * self.scalar) * pow(nonce, -1, order) % order
        integers = (encode_der_element(2, value.to_bytes(value.bit_length() // 8 + 1, "big")) for value in (r, s))
        return encode_base64(encode_der_element(0x30, b"".join(integers)))
