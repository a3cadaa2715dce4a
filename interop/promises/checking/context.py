"""What all rules derive from a history: the owners of keys, and the window of each call."""

import bisect
import datetime
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from checking.timelines import Ledger, Timeline, Window, group_by
from history import Call, Credentials, Fault, History, Json, Key

# docs/leaked-key.md: a revoked certificate can still read and replace the spending key, and cancel an enrollment.
UNAUTHENTICATED_OPERATIONS = {"credentials", "replace", "cancel", "admin", "transfer"}


class Violation(NamedTuple):
    """limit labels a violation that the manual states as a limit or a known issue. It is still reported."""

    rule: str
    message: str
    limit: str = ""


class Observation(NamedTuple):
    """A part of a response, as a condition on one timeline."""

    subject: str
    timeline: Timeline[Any]
    is_match: Callable[[Any], bool]


def format_time(seconds: float) -> str:
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%H:%M:%S.%f")[:-3]


def describe_call(call: Call) -> str:
    request = {name: str(value)[:20] for name, value in call.request.items() if value}
    return (
        f"{call.operation} {request} of {call.client} via {call.via} at "
        f"{format_time(call.start)}-{format_time(call.end)}"
    )


def is_authorized(request: Json, credentials: Credentials) -> bool:
    """Return whether a request to sign has the spending key and the approvals that credentials require."""
    return credentials.active_key == request["signer"] and credentials.policy.is_satisfied_by(request["approvers"])


def get_shown_index(call: Call) -> int:
    """Return the highest ledger index that the response names."""
    indices = [key.ledger_index for key, _ in call.keys]
    indices += [verdict.ledger_index for verdict in call.verdicts or ()]
    indices += [event.ledger_index for event in call.events or ()]
    return max([call.ledger_index, *indices])


class Context:
    def __init__(self, history: History) -> None:
        self.history = history
        self.ledger = Ledger(history.records, history.genesis)
        self.calls = sorted(history.calls, key=lambda call: call.end)
        self.successful_calls = [call for call in self.calls if call.code == "ok"]
        self.calls_by_operation = group_by(self.calls, lambda call: call.operation)
        self.keys: list[Key] = list(dict.fromkeys(key for call in self.calls for key, _ in call.keys))
        self.owners = {key.public_key: (key.tenant, key.vault_id) for key in reversed(self.keys)}
        self.public_keys = {(key.tenant, key.vault_id): key.public_key for key in reversed(self.keys)}
        self.vault_ids = {
            tenant: sorted({key.vault_id for key in keys})
            for tenant, keys in group_by(self.keys, lambda key: key.tenant).items()
        }
        self.verdicts = max((call.verdicts or [] for call in self.calls), key=len, default=[])
        self.end_times: list[float] = []
        self.acknowledged_indices = [0]  # Element i follows from the first i calls.
        self.contradictions: list[tuple[Call, Observation]] = []
        for call in self.calls:
            self.order_call(call)

    def get_window(self, start: float, end: float) -> Window:
        return self.acknowledged_indices[bisect.bisect_left(self.end_times, start)], self.ledger.find_last_index(end)

    def get_call_window(self, call: Call) -> Window:
        return self.get_window(call.start, call.end)

    def get_tenant(self, public_key: str) -> str:
        return self.owners.get(public_key, ("", ""))[0]

    def get_public_key(self, tenant: str, vault_id: str) -> str:
        """Return "" if no response has shown a key of the vault."""
        return self.public_keys.get((tenant, vault_id), "")

    def has_fault(self, start: float, end: float, is_relevant: Callable[[Fault], bool] = lambda _: True) -> bool:
        return any(fault.start <= end and start <= fault.end and is_relevant(fault) for fault in self.history.faults)

    def list_absent_vault_ids(self, call: Call) -> list[str]:
        if call.code == "not_found" and call.request.get("vault_id"):
            return [call.request["vault_id"]]
        if call.operation != "list" or call.code != "ok":
            return call.absent_vault_ids
        page, vault_ids = {key.vault_id for key, _ in call.keys}, self.vault_ids.get(call.tenant, [])
        end = bisect.bisect_right(vault_ids, max(page, default="")) if call.details.get("has_more") else None
        return [
            vault_id
            for vault_id in vault_ids[bisect.bisect_right(vault_ids, call.request["after_vault_id"]) : end]
            if vault_id not in page
        ]

    def list_key_observations(self, key: Key, state: str, may_be_closed: bool) -> Iterator[Observation]:
        yield Observation("generation", self.ledger.generations[key.public_key], lambda value: value == key.generation)
        yield Observation(
            "state",
            self.ledger.vault_states[key.public_key],
            lambda value: value.name == state and (may_be_closed or state != "closed"),
        )

    def list_observations(self, call: Call) -> Iterator[Observation]:
        """Yield everything that one state of the ledger must explain."""
        ledger, request = self.ledger, call.request
        for key, state in call.keys:
            yield from self.list_key_observations(key, state, call.operation not in ("create", "bulk_create"))
        for vault_id in self.list_absent_vault_ids(call):
            yield Observation(
                "absence", ledger.generations[self.get_public_key(call.tenant, vault_id)], lambda value: value < 0
            )
        if vault := call.vault:
            yield Observation("generation", ledger.generations[vault.public_key], lambda value: value >= 0)
            yield Observation(
                "state", ledger.vault_states[vault.public_key], lambda value: value == (vault.state, vault.sequence)
            )
        if "address" in call.details:
            yield Observation(
                "open state",
                ledger.vault_states[self.get_public_key(call.tenant, request["vault_id"])],
                lambda value: value.name == "open",
            )
            if not request.get("allows_no_key"):  # The command only warns.
                yield Observation("active key", ledger.credentials[call.tenant], lambda value: bool(value.active_key))
        if call.credentials:
            yield Observation("credentials", ledger.credentials[call.tenant], lambda value: value == call.credentials)
        if (verdicts := call.verdicts) is not None:
            yield Observation("verdicts", ledger.verdict_counts, lambda value: value == len(verdicts))
        if call.signature:
            yield Observation(
                "spending key", ledger.credentials[call.tenant], lambda value: value.active_key == request["signer"]
            )
            yield Observation("approvals", ledger.credentials[call.tenant], lambda value: is_authorized(request, value))
            yield Observation(
                "unclosed state", ledger.vault_states[request["public_key"]], lambda value: value.name != "closed"
            )

    def find_snapshot(self, call: Call, observations: list[Observation], window: Window) -> int:
        """Return the lowest index in window at which all observations hold. Without one, add a contradiction."""
        index, previous_index = window[0], -1
        while index != previous_index:
            previous_index = index
            for observation in observations:
                next_index = observation.timeline.find_index(observation.is_match, index)
                if next_index > window[1]:
                    self.contradictions.append((call, observation))
                    return 0
                index = int(next_index)
        return index

    def order_call(self, call: Call) -> None:
        window, observations = self.get_call_window(call), list(self.list_observations(call))
        # The CLI joins several pages or creates, and so several snapshots.
        is_joined = call.via == "cli" and call.operation in ("list", "bulk_create")
        snapshots = [[observation] for observation in observations] if is_joined else [observations]
        if call.code == "ok" and call.operation not in UNAUTHENTICATED_OPERATIONS:
            snapshots.append([Observation("certificate", self.ledger.certificate_validities[call.certificate], bool)])
        implied_index = max(
            [get_shown_index(call), *(self.find_snapshot(call, snapshot, window) for snapshot in snapshots)]
        )
        self.end_times.append(call.end)
        self.acknowledged_indices.append(max(self.acknowledged_indices[-1], min(implied_index, window[1])))
