"""Tweaked keys and addresses: BIP 32, BIP 341, Bech32 and Base58."""

import hashlib
import hmac

from formats.curves import SECP256K1

BASE58_DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
BECH32_DIGITS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def hash_tagged(tag: bytes, data: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(tag).digest() * 2 + data).digest()


def compute_key_hash(public_key: bytes) -> bytes:
    return hashlib.new("ripemd160", hashlib.sha256(public_key).digest()).digest()


def add_tweak(public_key: bytes, tweak: bytes) -> bytes:
    """Return the compressed public_key plus tweak times the generator."""
    return SECP256K1.encode_point(
        SECP256K1.combine_points(SECP256K1.decode_scalar(tweak), 1, SECP256K1.decode_point(public_key))
    )


def compute_taproot_tweak(public_key: bytes, merkle_root: bytes) -> bytes:
    return hash_tagged(b"TapTweak", public_key[1:] + merkle_root)


def derive_output_key(public_key: bytes, merkle_root: bytes = b"") -> bytes:
    """Return the x-only output key of the compressed public_key. An empty merkle_root selects BIP 86."""
    return add_tweak(b"\2" + public_key[1:], compute_taproot_tweak(public_key, merkle_root))[1:]


def compute_path_tweak(public_key: bytes, chain_code: bytes, path: list[int]) -> bytes:
    """Return the sum of the tweaks that lead from public_key to its child at the non-hardened path."""
    total = 0
    for child_number in path:
        digest = hmac.digest(chain_code, public_key + child_number.to_bytes(4, "big"), "sha512")
        public_key, chain_code = add_tweak(public_key, digest[:32]), digest[32:]
        total += SECP256K1.decode_scalar(digest[:32])
    return (total % SECP256K1.order).to_bytes(32, "big")


def decode_digits(alphabet: str, text: str) -> int:
    return sum(alphabet.index(digit) * len(alphabet) ** index for index, digit in enumerate(reversed(text)))


def is_address_of_key(chain: str, address: str, public_key: bytes) -> bool:
    """Compare the payload of a mainnet address with public_key. The checksum is ignored."""
    if chain == "solana":
        return decode_digits(BASE58_DIGITS, address) == int.from_bytes(public_key, "big")
    program = decode_digits(BECH32_DIGITS, address[4:-6])
    if chain == "bitcoin-segwit":
        return address.startswith("bc1q") and program == int.from_bytes(compute_key_hash(public_key), "big")
    return address.startswith("bc1p") and program >> 4 == int.from_bytes(derive_output_key(public_key), "big")
