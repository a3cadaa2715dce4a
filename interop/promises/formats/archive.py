"""The encrypted archives of docs/formats.md."""

import array
import hashlib
import hmac
import pathlib
import struct
from collections.abc import Iterator

from formats.encoding import Decoder, compute_digest

PLAINTEXT_HEADER_SIZE = 1 + 32  # That of an encrypted file also has the ID of its key.
CHACHA_CONSTANT = b"expand 32-byte k"
QUARTER_ROUNDS = (
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
)


def permute_state(initial_state: list[int], mask: int) -> list[int]:
    """Apply ChaCha's 20 rounds. Each word holds one 32-bit value per 64-bit lane, and mask selects those bits."""
    state = list(initial_state)
    for a, b, c, d in QUARTER_ROUNDS * 10:
        for total, addend, rotated, bit_count in ((a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7)):
            state[total] = (state[total] + state[addend]) & mask
            shifted = (state[rotated] ^ state[total]) << bit_count
            state[rotated] = (shifted | shifted >> 32) & mask
    return state


def decrypt_page(key: bytes, payload: bytes) -> bytes:
    """Apply the key stream of XChaCha20-Poly1305. The tag is ignored: the caller compares the plaintext instead."""
    nonce, ciphertext = payload[:24], payload[24:-16]
    words = permute_state(list(struct.unpack("<16I", CHACHA_CONSTANT + key + nonce[:16])), 2**32 - 1)
    subkey = struct.pack("<8I", *words[:4], *words[12:])
    block_count = len(ciphertext) // 64 + 1
    ones = int.from_bytes(array.array("Q", [1] * block_count), "little")
    initial_state = [word * ones for word in struct.unpack("<16I", CHACHA_CONSTANT + subkey + bytes(8) + nonce[16:])]
    initial_state[12] = int.from_bytes(array.array("Q", range(1, block_count + 1)), "little")
    key_stream = array.array("I", bytes(64 * block_count))
    for index, word in enumerate(permute_state(initial_state, ones * (2**32 - 1))):
        key_stream[index::16] = array.array("I", (word + initial_state[index]).to_bytes(8 * block_count, "little"))[::2]
    plaintext = int.from_bytes(ciphertext, "little") ^ int.from_bytes(key_stream.tobytes()[: len(ciphertext)], "little")
    return plaintext.to_bytes(len(ciphertext), "little")


def read_frames(path: pathlib.Path) -> Iterator[bytes]:
    """Yield the payloads, up to the first incomplete frame."""
    data, previous_hash = path.read_bytes(), bytes(32)
    offset = data.find(b"\n") + 1
    while offset and (end := offset + 4 + int.from_bytes(data[offset : offset + 4], "big")) + 32 <= len(data):
        payload = data[offset + 4 : end]
        previous_hash = hashlib.sha256(previous_hash + payload).digest()
        if previous_hash != data[end : end + 32]:
            raise ValueError(f"{path}: the frame at offset {offset} does not match its hash")
        yield payload
        offset = end + 32


def read_archive_entries(directory: pathlib.Path, referee_secret: bytes) -> tuple[list[bytes], int]:
    """Return the entries from ledger index 1, and the last index that is in a plaintext file, or 0."""
    key = compute_digest("archive-key", hmac.digest(referee_secret, b"keyforge/v1/archive-secret", "sha256"))
    entries: list[bytes] = []
    last_plaintext_index = 0
    for path in sorted(directory.glob("pages-*")):
        frames = list(read_frames(path))
        for payload in filter(None, frames[1:]):
            is_plaintext = len(frames[0]) == PLAINTEXT_HEADER_SIZE
            decoder = Decoder(payload if is_plaintext else decrypt_page(key, payload))
            if (first_index := decoder.read_uint()) != len(entries) + 1:
                raise ValueError(f"{path}: a page starts at ledger index {first_index}, expected {len(entries) + 1}")
            for _ in range(decoder.read_uint()):
                entries.append(decoder.read_bytes())
                if decoder.read_flag():  # The owner.
                    decoder.read_bytes()
                    decoder.read_bytes()
                    decoder.read_fixed(32)
                decoder.read_bytes()
            last_plaintext_index = len(entries) if is_plaintext else last_plaintext_index
    return entries, last_plaintext_index
