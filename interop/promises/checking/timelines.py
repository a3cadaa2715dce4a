"""The state that follows from the records, by the rules of docs/formats.md."""

import bisect
import collections
import itertools
import math
from collections.abc import Callable, Iterable
from typing import Generic, NamedTuple, TypeVar

from formats.records import Record
from history import Credentials, Json

CLOCK_TOLERANCE = 0.01  # All processes read one clock, and a record's time is in milliseconds.
Value = TypeVar("Value")
Window = tuple[int, int]


def group_by(values: Iterable[Value], get_name: Callable[[Value], str]) -> collections.defaultdict[str, list[Value]]:
    groups = collections.defaultdict(list)
    for value in values:
        groups[get_name(value)].append(value)
    return groups


class Timeline(Generic[Value]):
    """The values of one object. Each holds from its ledger index until the next one's."""

    def __init__(self, initial_value: Value) -> None:
        self.indices = [0]
        self.values = [initial_value]

    def set_value(self, index: int, value: Value) -> None:
        self.indices.append(index)
        self.values.append(value)

    def get_value(self, index: int) -> Value:
        return self.values[bisect.bisect_right(self.indices, index) - 1]

    def list_values(self, window: Window) -> list[Value]:
        return self.values[
            bisect.bisect_right(self.indices, window[0]) - 1 : bisect.bisect_right(self.indices, max(window))
        ]

    def find_index(self, is_match: Callable[[Value], bool], first_index: int) -> float:
        """Return the lowest ledger index from first_index on whose value matches, or infinity."""
        for offset in range(bisect.bisect_right(self.indices, first_index) - 1, len(self.values)):
            if is_match(self.values[offset]):
                return max(self.indices[offset], first_index)
        return math.inf


class VaultState(NamedTuple):
    name: str = "open"
    sequence: int = 0


class Ledger:
    def __init__(self, records: list[Record], genesis: Json) -> None:
        self.records = records
        self.by_kind = group_by(records, lambda record: record.kind)
        self.failure_domains = {operator["name"]: operator["failure_domain"] for operator in genesis["operators"]}
        self.failure_domains |= {record.name: record.failure_domain for record in self.by_kind["admit"]}
        self.operator_names = list(self.failure_domains)
        self.openings = {record.session_id: record for record in self.by_kind["open"]}
        self.issues = group_by(self.by_kind["issue"], lambda record: record.public_key)
        self.requests = {(record.tenant, record.request_id): record for record in self.by_kind["request"]}
        self.earliest_times = list(itertools.accumulate((record.time for record in reversed(records)), min))[::-1]
        # By public key. The generation is -1 before the first key.
        self.generations: dict[str, Timeline[int]] = collections.defaultdict(lambda: Timeline(-1))
        self.vault_states: dict[str, Timeline[VaultState]] = collections.defaultdict(lambda: Timeline(VaultState()))
        # By tenant, and by certificate key. Administrators' certificates are not modeled, and count as valid.
        self.credentials: dict[str, Timeline[Credentials]] = collections.defaultdict(lambda: Timeline(Credentials()))
        self.certificate_validities: dict[str, Timeline[bool]] = collections.defaultdict(lambda: Timeline(True))
        self.verdict_counts = Timeline(0)
        self.certificate_owners = {tenant["key"]: tenant["name"] for tenant in genesis["tenants"]}
        self.pending_recovery_keys: dict[str, str] = {}
        self.closing_certificates: dict[str, str] = {}
        self.min_closing_sequence = 0
        for record in records:
            self.apply_record(record)

    def find_last_index(self, time: float) -> int:
        """Return the last ledger index that was proposed by time."""
        return bisect.bisect_right(self.earliest_times, time + CLOCK_TOLERANCE) - 1

    def find_record(self, index: int) -> Record | None:
        return self.records[index] if index < len(self.records) else None

    def is_closed(self, public_key: str, index: int) -> bool:
        return self.vault_states[public_key].get_value(index).name == "closed"

    def apply_record(self, record: Record) -> None:
        index = record.index
        if record.kind == "issue":
            generation = len(self.generations[record.public_key].values) - 1
            self.generations[record.public_key].set_value(index, generation)
            if generation == 0:
                self.vault_states[record.public_key].set_value(index, VaultState("open", self.min_closing_sequence))
        elif record.kind == "verdict":
            self.verdict_counts.set_value(index, len(self.verdict_counts.values))
        elif record.kind in ("request_closing", "advance_closing"):
            if record.kind == "request_closing":
                self.closing_certificates[record.public_key] = record.certificate
            name = "open" if record.is_reopening else "closed" if record.is_final_closing_step() else "closing"
            self.vault_states[record.public_key].set_value(index, VaultState(name, record.sequence))
        elif record.kind in ("enroll", "activate", "replace", "cancel"):
            self.apply_credential_record(record)
        elif record.kind in ("add_tenant", "add_auditor", "add_archivist"):
            self.certificate_owners[record.certificate] = record.name
            self.certificate_validities[record.certificate] = Timeline(False)
            self.certificate_validities[record.certificate].set_value(index, True)
        elif record.kind.startswith("revoke_"):
            self.apply_revocation(record)
        elif record.kind == "recover":
            self.apply_recovery(record)

    def apply_credential_record(self, record: Record) -> None:
        timeline = self.credentials[record.tenant]
        current = timeline.values[-1]
        if record.kind == "enroll" and record.is_delayed:
            self.pending_recovery_keys[record.tenant] = record.recovery_key
            timeline.set_value(record.index, current._replace(pending_key=record.spending_key))
        elif record.kind == "activate":
            timeline.set_value(
                record.index, Credentials(current.pending_key, "", self.pending_recovery_keys[record.tenant])
            )
        elif record.kind == "cancel":
            self.cancel_enrollment(record.tenant, record.index)
        else:
            timeline.set_value(record.index, Credentials(record.spending_key, "", record.recovery_key, record.policy))

    def cancel_enrollment(self, tenant: str, index: int) -> None:
        self.credentials[tenant].set_value(index, self.credentials[tenant].values[-1]._replace(pending_key=""))

    def apply_revocation(self, record: Record) -> None:
        certificates = (
            [record.certificate]
            if record.certificate
            else [key for key, name in self.certificate_owners.items() if name == record.name]
        )
        for certificate in certificates:
            self.certificate_validities[certificate].set_value(record.index, False)
        for public_key, certificate in self.closing_certificates.items():
            state = self.vault_states[public_key].values[-1]
            if certificate in certificates and state.name == "closing":
                self.vault_states[public_key].set_value(record.index, VaultState("open", state.sequence))
        self.cancel_enrollment(record.name, record.index)

    def apply_recovery(self, record: Record) -> None:
        self.min_closing_sequence = record.term << 20
        for tenant in self.credentials:
            self.cancel_enrollment(tenant, record.index)
        for timeline in self.vault_states.values():
            timeline.set_value(
                record.index,
                VaultState("closed" if timeline.values[-1].name == "closed" else "open", self.min_closing_sequence),
            )
