"""Issued keys, their committees, and their repair after departures."""

import collections
import itertools
import math
from collections.abc import Iterator

from checking.context import Context, Violation
from checking.timelines import group_by
from history import (
    COMMITTEE_SIZE,
    THRESHOLD,
    Fault,
    Key,
)

RETURN_SECONDS = 5  # After a fault, an operator can count as offline for this long.


def check_key_contents(context: Context) -> Iterator[Violation]:
    by_generation: dict[tuple[str, str, int], Key] = {}
    by_vault: dict[tuple[str, str], Key] = {}
    for key in context.keys:
        first = by_vault.setdefault((key.tenant, key.vault_id), key)
        if (first.public_key, first.get_type()) != (key.public_key, key.get_type()):
            yield Violation(
                "K1/second-key", f"{key} has another public key, curve or scheme than generation {first.generation}"
            )
        elif by_generation.setdefault((key.tenant, key.vault_id, key.generation), key) is not key:
            yield Violation("B1b/changed-key", f"{key} was returned with two different contents")
        if context.owners[key.public_key] != (key.tenant, key.vault_id):
            yield Violation("K2/shared-key", f"{key} has the public key of {context.owners[key.public_key]}")
        if (
            len(set(key.committee)) != COMMITTEE_SIZE
            or len(set(key.qualified)) < THRESHOLD
            or not key.threshold == len(key.commitments) == THRESHOLD
            or key.commitments[0] != key.public_key
        ):
            yield Violation("B5a/partial-key", f"{key} lacks members, dealers or commitments")
        if (
            max(collections.Counter(map(context.ledger.failure_domains.get, key.committee)).values())
            > COMMITTEE_SIZE - THRESHOLD
        ):
            yield Violation("K7/failure-domain", f"{key} has over 10 members of one failure domain")


def check_key_records(context: Context) -> Iterator[Violation]:
    ledger, ejections = context.ledger, {verdict.operator: verdict.ledger_index for verdict in context.verdicts}
    for key in context.keys:
        record = next(iter(ledger.issues[key.public_key][key.generation :]), None)
        if (
            not record
            or (record.index, record.session_id) != (key.ledger_index, key.session_id)
            or (record.qualified != key.qualified and not record.list_index)
        ):
            yield Violation("B1a/unrecorded-key", f"{key} is not at index {key.ledger_index} of the final ledger")
            continue
        if key.generation == 0 and (
            names := [name for name in key.list_dealers() if ejections.get(name, math.inf) < key.ledger_index]
        ):
            yield Violation("K2/ejected-dealer", f"{key} has the ejected dealers {names}")
        opening = ledger.openings[key.session_id]
        if key.is_pinned != bool(ledger.credentials[key.tenant].get_value(opening.index).recovery_key):
            yield Violation(
                "S9/wrong-pin",
                f"{key} has pinned = {key.is_pinned}, unlike its tenant's chain at ledger index {opening.index}",
            )
        if opening.is_ecdsa != (key.scheme == "ecdsa"):
            yield Violation(
                "S17/wrong-scheme", f"{key} has the scheme {key.scheme}, unlike ledger index {opening.index}"
            )


def check_issue_records(context: Context) -> Iterator[Violation]:
    ledger, public_keys = context.ledger, dict[str, str]()
    for record in ledger.by_kind["issue"]:
        opening = ledger.openings[record.session_id]
        if (
            public_keys.setdefault(opening.vault_hash, record.public_key) != record.public_key
            or ledger.generations[record.public_key].get_value(record.index) != opening.generation
        ):
            yield Violation(
                "L1/broken-lineage", f"ledger index {record.index} changes a vault's public key, or skips a generation"
            )
        if len(record.qualified) < THRESHOLD and not record.list_index:
            yield Violation("B1a/too-few-dealers", f"ledger index {record.index} has {len(record.qualified)} dealers")
    requested_vaults = {
        (call.tenant, vault_id)
        for call in context.calls_by_operation["create"] + context.calls_by_operation["bulk_create"]
        for vault_id in call.request.get("vault_ids") or [call.request["vault_id"]]
    }
    for public_key in public_keys.values() if context.history.audit_end < math.inf else ():
        if context.owners.get(public_key) not in requested_vaults:
            yield Violation(
                "K1/unrequested-key",
                f"no client has requested or listed the key at ledger index {ledger.issues[public_key][0].index}",
            )


def check_committees(context: Context) -> Iterator[Violation]:
    ledger = context.ledger
    departures = {verdict.operator: verdict.ledger_index for verdict in context.verdicts}
    for record in ledger.by_kind["retire"]:
        departures |= {name: min(record.index, departures.get(name, record.index)) for name in record.names}
    lost_names = {
        ledger.operator_names[operator]
        for record in ledger.by_kind["availability"]
        for operator in record.lost_operators
    }
    if not context.history.has_lost_after and (names := lost_names - set(context.history.cheaters)):
        yield Violation("L10/honest-operator-lost", f"{sorted(names)} have intact key files, and were recorded as lost")
    redraws = group_by(ledger.by_kind["redraw"], lambda record: record.public_key)
    recorded_keys = sorted(
        (key for key in context.keys if key.session_id in ledger.openings), key=lambda key: key.generation
    )
    for public_key, keys in group_by(recorded_keys, lambda key: key.public_key).items():
        for key in keys:
            open_index = ledger.openings[key.session_id].index
            if drawn_names := [name for name in key.committee if departures.get(name, math.inf) < open_index]:
                yield Violation(
                    "E4/departed-member",
                    f"{drawn_names} were drawn for {key} at ledger index {open_index}, after their retirement or "
                    "ejection",
                )
        for earlier, later in itertools.pairwise(keys):
            first_index, last_index = ledger.openings[earlier.session_id].index, ledger.openings[later.session_id].index
            moved_names = [
                old
                for old, new in zip(earlier.committee, later.committee, strict=False)
                if old != new and departures.get(old, math.inf) > last_index and old not in lost_names
            ]
            if moved_names and not any(first_index < record.index < last_index for record in redraws[public_key]):
                yield Violation(
                    "L2/unrequested-draw",
                    f"{later} has replaced the live holders {moved_names[:3]} without a redraw record",
                )


def list_exempt_operators(context: Context, outage: Fault) -> set[str]:
    """Return those that can be lost during outage: by cheating, or because an earlier fault has used up their time."""
    return set(context.history.cheaters).union(
        *(
            fault.nodes
            for fault in context.history.faults
            if context.history.has_lost_after and fault.start < outage.start < fault.end + RETURN_SECONDS
        )
    )


def check_losses(context: Context) -> Iterator[Violation]:
    """repair.lost_after does not run without a quorum of witnesses."""
    ledger = context.ledger
    for fault in context.history.faults:
        start, end = fault.witness_outage or (0, 0)
        for record in ledger.by_kind["availability"]:
            lost_names = {ledger.operator_names[operator] for operator in record.lost_operators}
            if start < record.time < end and (names := lost_names - list_exempt_operators(context, fault)):
                yield Violation(
                    "L10/lost-during-outage",
                    f"ledger index {record.index} records {sorted(names)} as lost, {record.time - start:.1f} s after "
                    "the witnesses had lost their quorum",
                )


def check_repairs(context: Context) -> Iterator[Violation]:
    ledger = context.ledger
    for record in ledger.by_kind["complete_retirement"]:
        name = ledger.operator_names[record.operator]
        for key in context.keys:
            if (
                name in key.committee
                and ledger.generations[key.public_key].get_value(record.index) == key.generation
                and not ledger.is_closed(key.public_key, record.index)
            ):
                yield Violation(
                    "A5/early-retirement", f"{name} retired at ledger index {record.index} as a holder of {key}"
                )
    last_index = ledger.find_last_index(min(context.history.audit_start, 2**40))
    if context.history.audit_start == math.inf:
        return
    departed_names = {name for record in ledger.by_kind["retire"] for name in record.names}
    departed_names |= {verdict.operator for verdict in context.verdicts if verdict.ledger_index <= last_index}
    for key in context.keys:
        if key.generation == ledger.generations[key.public_key].values[-1] and not ledger.is_closed(
            key.public_key, last_index
        ):
            if names := departed_names & set(key.committee):
                yield Violation("L9/unrepaired-key", f"{key} still has the departed members {sorted(names)}")
            if any(key.ledger_index < rotation.index for rotation in ledger.by_kind["rotate_pool"]):
                yield Violation("L11/unrotated-key", f"{key} precedes a rotation of the pool")


CHECKS = [check_key_contents, check_key_records, check_issue_records, check_committees, check_losses, check_repairs]
