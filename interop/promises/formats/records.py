"""The ledger's records, as docs/formats.md specifies them for protocol version 7."""

import dataclasses
import hashlib
from collections.abc import Iterable
from typing import NamedTuple

from formats.encoding import Decoder, compute_digest, encode_uint

ACTION_NAMES = {
    1: "retire",
    2: "add_tenant",
    3: "revoke_tenant",
    5: "set_protocol_version",
    6: "revoke_certificate",
    15: "rotate_pool",
    18: "change_authority",
    20: "add_tenant",
    21: "add_auditor",
    22: "revoke_auditor",
    24: "add_archivist",
    25: "revoke_archivist",
    27: "recover",
    29: "retire",
}
BOUND_ACTION_KIND, PRUNED_ENTRY_KIND = 63, 82
SCHNORR_PURPOSE, EXPORT_PURPOSE, ECDSA_PURPOSE = 1, 2, 3
LAST_CLOSING_STEP, LOST_AVAILABILITY = 7, 2


class Policy(NamedTuple):
    """A link's approval policy, with keys in hex. The default value needs no approval."""

    quorum: int = 0
    approvers: frozenset[str] = frozenset()
    required_approvers: frozenset[str] = frozenset()

    def is_satisfied_by(self, keys: Iterable[str]) -> bool:
        distinct_keys = set(keys)
        return len(self.approvers & distinct_keys) >= self.quorum and self.required_approvers <= distinct_keys


NO_POLICY = Policy()


@dataclasses.dataclass(slots=True)
class Record:
    """The fields that the rules need, of every kind of record. Keys and digests are in hex, and times in seconds."""

    index: int
    time: float
    kind: str
    leaf_hash: bytes
    # Administration. body_hash omits the record's time, and is set only for an action.
    body_hash: str = ""
    name: str = ""
    names: tuple[str, ...] = ()
    certificate: str = ""
    failure_domain: str = ""
    is_immediate: bool = False
    term: int = 0
    has_loss: bool = False
    # The ledger size that a recovery or a backup names, and the part of a backup that permits erasures.
    size: int = 0
    counted_size: int = 0
    # The pool.
    operator: int = 0
    epoch: int = 0
    lost_operators: tuple[int, ...] = ()
    # Sessions. A pruned entry has no qualified dealers.
    session_id: str = ""
    vault_hash: str = ""
    generation: int = 0
    public_key: str = ""
    qualified: tuple[int, ...] = ()
    is_pinned: bool = False
    is_ecdsa: bool = False
    # The ledger index of the list that holds the stub of a pruned entry, or 0; and the lists that a `prune` names.
    list_index: int = 0
    list_indices: tuple[int, ...] = ()
    # Credentials and requests.
    tenant: str = ""
    sequence: int = 0
    is_delayed: bool = False
    delay_start: int = 0
    spending_key: str = ""
    recovery_key: str = ""
    policy: Policy = NO_POLICY
    purpose: int = 0
    message_digest: str = ""
    tweaks: tuple[str, ...] = ()
    request_id: str = ""
    expiry: float = 0
    signer: str = ""
    approvers: tuple[str, ...] = ()
    # Closings.
    is_reopening: bool = False
    step: int = 0

    def is_final_closing_step(self) -> bool:
        return self.kind == "advance_closing" and self.step == LAST_CLOSING_STEP and not self.is_reopening


def decode_action(record: Record, decoder: Decoder) -> None:
    record.body_hash = hashlib.sha256(decoder.data[decoder.offset :]).hexdigest()[:24]
    decoder.read_fixed(16)
    decoder.read_uint()
    kind = decoder.read_uint()
    if kind == BOUND_ACTION_KIND:
        decoder.read_uint()
        decoder.read_fixed(3)
        kind = decoder.read_uint()
    record.kind = ACTION_NAMES.get(kind, f"action_{kind}")
    if kind in (1, 29):
        record.names = (decoder.read_text(),) if kind == 1 else tuple(decoder.read_list(decoder.read_text))
        record.is_immediate = decoder.read_flag()
    elif kind in (2, 6, 20, 21, 24):
        record.name, record.certificate = decoder.read_text(), decoder.read_fixed(32).hex()
    elif kind in (3, 22, 25):
        record.name = decoder.read_text()
    elif kind == 27:
        record.term, record.size = decoder.read_uint(), decoder.read_uint()
        decoder.read_fixed(32)
        decoder.read_list(decoder.read_uint)
        record.has_loss = decoder.read_uint() > 0


def decode_pool_record(record: Record, kind: int, decoder: Decoder) -> None:
    if kind == 26:
        record.kind, record.name, record.failure_domain = "admit", decoder.read_text(), decoder.read_text()
    elif kind == 4:
        record.kind, record.operator = "complete_retirement", decoder.read_uint()
    elif kind in (5, 70):
        record.kind, record.operator, record.epoch = "register_epoch", decoder.read_uint(), decoder.read_uint()
    elif kind == 6:
        record.kind, record.operator, record.epoch = "retire_epoch", decoder.read_uint(), decoder.read_uint()
    elif kind in (7, 23):
        transitions = decoder.read_list(lambda: (decoder.read_uint(), decoder.read_uint()))
        record.kind = "availability"
        record.lost_operators = tuple(operator for operator, state in transitions if state == LOST_AVAILABILITY)
    elif kind in (12, 44, 55):
        record.kind = "verdict"
    elif kind in (31, 61):
        record.kind = "backup"
        record.size = record.counted_size = decoder.read_uint()
        if kind == 61:
            decoder.read_fixed(32 + 32 + 64)
            record.counted_size = decoder.read_uint()
    elif kind == 81:
        record.kind, record.list_indices = "prune", tuple(decoder.read_list(decoder.read_uint))


def compute_session_id(vault_hash: str, generation: int, attempt: int) -> str:
    return compute_digest("session-id", bytes.fromhex(vault_hash), encode_uint(generation), encode_uint(attempt))[
        :16
    ].hex()


def read_dealer(decoder: Decoder) -> int:
    """Read a Header, and return its dealer's index."""
    dealer = decoder.read_uint()
    decoder.read_bytes()
    decoder.read_fixed(32 + 64)
    return dealer


def decode_vault_record(record: Record, kind: int, decoder: Decoder) -> None:
    if kind in (8, 48, 54):
        record.kind, record.is_pinned, record.is_ecdsa = "open", kind != 8, kind == 54
        record.vault_hash, record.generation = decoder.read_fixed(32).hex(), decoder.read_uint()
        record.session_id = compute_session_id(record.vault_hash, record.generation, decoder.read_uint())
    elif kind == 18:
        record.kind, record.session_id, record.public_key = "issue", decoder.read_fixed(16).hex(), decoder.read_hex()
        record.qualified = tuple(decoder.read_list(lambda: read_dealer(decoder)))
    elif kind in (22, 49):
        record.kind, record.public_key = "redraw", decoder.read_hex()
    elif kind in (50, 52):
        record.kind, record.public_key, record.sequence = "request_closing", decoder.read_hex(), decoder.read_uint()
        record.is_reopening = decoder.read_flag()
        decoder.read_uint()
        record.certificate = decoder.read_fixed(32).hex()
        decoder.read_fixed(64)
        record.signer = decoder.read_signer() if kind == 52 else ""
    elif kind == 51:
        record.kind, record.public_key, record.sequence = "advance_closing", decoder.read_hex(), decoder.read_uint()
        record.step = decoder.read_uint()
        record.is_reopening = decoder.read_flag() | decoder.read_flag()


def decode_chain(record: Record, decoder: Decoder) -> None:
    record.tenant, record.spending_key, record.recovery_key = (
        decoder.read_text(),
        decoder.read_hex(),
        decoder.read_hex(),
    )
    variant = decoder.read_uint()
    if variant >= 1:
        record.sequence, record.spending_key = decoder.read_uint(), decoder.read_signer()
    if variant == 2:
        record.policy = Policy(
            decoder.read_uint(),
            frozenset(decoder.read_list(decoder.read_hex)),
            frozenset(decoder.read_list(decoder.read_hex)),
        )


def decode_request(record: Record, kind: int, decoder: Decoder) -> None:
    record.kind, record.tenant, record.delay_start = "request", decoder.read_text(), decoder.read_uint()
    record.purpose, record.public_key = decoder.read_uint(), decoder.read_hex()
    record.message_digest = decoder.read_fixed(32).hex()
    tweaks = decoder.read_list(lambda: (decoder.read_fixed(32).hex(), decoder.read_flag()))
    record.tweaks = tuple(value for value, _ in tweaks)
    record.request_id, record.expiry = decoder.read_fixed(16).hex(), decoder.read_uint() / 1000
    record.signer = decoder.read_signer()
    if kind in (56, 57):
        decoder.read_fixed(1 + 32)  # The flag of the opening, and the pin's salt.
        decode_chain(record, decoder)
        decoder.read_uint()
        decoder.read_list(lambda: decoder.read_fixed(32))
        record.approvers = tuple(decoder.read_list(decoder.read_signer))
    if kind == 57:
        decoder.read_uint()  # The policy epoch.


def decode_credential_record(record: Record, kind: int, decoder: Decoder) -> None:
    if kind in (40, 45):
        record.kind, record.tenant, record.sequence = "enroll", decoder.read_text(), decoder.read_uint()
        record.is_delayed = decoder.read_flag()
        record.certificate, record.spending_key = decoder.read_signer(), decoder.read_signer()
        if decoder.read_flag():
            decoder.read_signer()
        record.recovery_key = decoder.read_hex() if kind == 45 else ""
    elif kind == 41:
        record.kind, record.tenant = "cancel", decoder.read_text()
    elif kind == 42:
        record.tenant, record.sequence = decoder.read_text(), decoder.read_uint()
        record.kind = "activate" if decoder.read_uint() else "start_delay"
    elif kind in (43, 47, 56, 57):
        decode_request(record, kind, decoder)
    elif kind in (46, 53, 59):
        record.kind = "replace"
        decode_chain(record, decoder)


def decode_pruned_entry(record: Record, decoder: Decoder, earlier_records: list[Record]) -> None:
    """Derive the fields of a reshare's opening or key from its stub, and from the records that the stub names."""
    for _ in range(3):  # The ledger index, the time and the size.
        decoder.read_uint()
    stub_kind = decoder.read_uint()
    if stub_kind == 1:
        origin = earlier_records[decoder.read_uint()]
        record.kind, record.vault_hash, record.generation = "open", origin.vault_hash, decoder.read_uint()
        record.is_pinned, record.is_ecdsa = origin.is_pinned, origin.is_ecdsa
        record.session_id = compute_session_id(record.vault_hash, record.generation, decoder.read_uint())
    elif stub_kind == 2:
        record.kind, record.session_id = "issue", decoder.read_fixed(16).hex()
        decoder.read_flag()
        decoder.read_uint()
        record.public_key = earlier_records[decoder.read_uint()].public_key
        decoder.read_fixed(32)
    else:  # Confirmations: the open index, a flag, and an empty list of approvals.
        record.kind = "record_30"
        decoder.read_list(lambda: (decoder.read_uint(), decoder.read_flag(), decoder.read_uint()))
    record.leaf_hash, record.list_index = decoder.read_fixed(32), decoder.read_uint()


def decode_ledger(entries: Iterable[bytes]) -> list[Record]:
    """Decode all entries of a ledger, from index 0."""
    records: list[Record] = []
    for entry in entries:
        decoder = Decoder(entry)
        _, unix_ms, kind = decoder.read_uint(), decoder.read_uint(), decoder.read_uint()
        record = Record(len(records), unix_ms / 1000, f"record_{kind}", compute_leaf_hash(entry))
        if kind == 3:
            decode_action(record, decoder)
        elif kind == PRUNED_ENTRY_KIND:
            decode_pruned_entry(record, decoder, records)
        else:  # Each function ignores the kinds of the others.
            decode_pool_record(record, kind, decoder)
            decode_vault_record(record, kind, decoder)
            decode_credential_record(record, kind, decoder)
        records.append(record)
    return records


def compute_leaf_hash(entry: bytes) -> bytes:
    return hashlib.sha256(b"\0" + entry).digest()
