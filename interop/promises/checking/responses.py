"""Successful responses about keys and vaults."""

import itertools
import math
from collections.abc import Iterator

from checking.context import Context, Violation, describe_call
from formats.derivation import is_address_of_key
from formats.records import Record
from history import (
    Call,
)


def check_linearizability(context: Context) -> Iterator[Violation]:
    rules = {
        "generation": "K3/stale-generation",
        "absence": "K3/missing-key",
        "state": "K3/stale-state",
        "open state": "C9/address-of-closed-vault",
        "active key": "C9/unspendable-address",
        "credentials": "S5/stale-credentials",
        "verdicts": "B5c/stale-verdicts",
        "certificate": "A6/revoked-certificate",
        "spending key": "S5/replaced-key-signs",
        "approvals": "S18/signature-without-approvals",
        "unclosed state": "L6/closed-vault-signs",
    }
    for call, (subject, timeline, _) in context.contradictions:
        window = context.get_call_window(call)
        response = call.vault or call.credentials or [(str(key), state) for key, state in call.keys[:2]]
        yield Violation(
            rules[subject],
            f"{describe_call(call)}: no ledger index in {window} explains its {subject}; the values are "
            f"{timeline.list_values(window)[-4:]}, and the response {response}",
        )


def check_subjects(context: Context) -> Iterator[Violation]:
    """A response is about what was requested, and belongs to the caller."""
    for call in context.successful_calls:
        request, vault, vault_ids = call.request, call.vault, [key.vault_id for key, _ in call.keys]
        if call.operation == "forbidden":
            yield Violation("C2/forbidden-call", f"{describe_call(call)} succeeded")
        public_key = vault.public_key if vault else request["public_key"] if call.signature else ""
        if public_key and context.get_tenant(public_key) != call.tenant:
            yield Violation("C1/foreign-key", f"{describe_call(call)} succeeded for another tenant's key")
        if vault and (
            context.get_public_key(call.tenant, vault.vault_id) != vault.public_key
            or any(
                request.get(field, value) != value
                for field, value in (("vault_id", vault.vault_id), ("public_key", vault.public_key))
            )
        ):
            yield Violation("K3/other-vault", f"{describe_call(call)} returned {vault}")
        if call.operation in ("create", "get", "reshare"):
            key = call.keys[0][0]
            if any(
                request.get(field, getattr(key, field)) != getattr(key, field)
                for field in ("vault_id", "curve", "scheme")
            ):
                yield Violation("K1/other-key", f"{describe_call(call)} returned {key} of the type {key.get_type()}")
        if call.operation == "bulk_create" and vault_ids != request["vault_ids"]:
            yield Violation("C13/bulk-order", f"{describe_call(call)} printed {vault_ids}")
        if call.operation == "list" and any(
            earlier >= later for earlier, later in itertools.pairwise([request["after_vault_id"], *vault_ids])
        ):
            yield Violation("C15/page-order", f"{describe_call(call)} is not in strictly ascending order")
        if len(call.events or call.keys) > request.get("page_size", math.inf):
            yield Violation("C15/page-size", f"{describe_call(call)} has {len(call.events or call.keys)} elements")
        if "address" in call.details and not is_address_of_key(
            request["chain"],
            call.details["address"],
            bytes.fromhex(request.get("child_key") or context.get_public_key(call.tenant, request["vault_id"])),
        ):
            yield Violation("C9/wrong-address", f"{describe_call(call)} returned {call.details['address']}")


def check_reshares(context: Context) -> Iterator[Violation]:
    ledger = context.ledger
    for call in context.calls_by_operation["reshare"]:
        for key, _ in call.keys:
            generation = call.request.get(
                "generation", ledger.generations[key.public_key].get_value(context.get_call_window(call)[0])
            )
            issues = ledger.issues[key.public_key][generation : key.generation + 1]
            if key.generation <= generation:
                yield Violation("L1/no-new-generation", f"{describe_call(call)} returned {key}")
            elif call.request["is_redraw"] and issues:
                first_index, last_index = (
                    ledger.openings[issues[0].session_id].index,
                    ledger.openings[issues[-1].session_id].index,
                )
                if not any(
                    record.public_key == key.public_key and first_index < record.index < last_index
                    for record in ledger.by_kind["redraw"]
                ):
                    yield Violation(
                        "L2/missing-redraw", f"{describe_call(call)} returned {key}, which follows no redraw record"
                    )


def check_sessions(context: Context) -> Iterator[Violation]:
    for call in context.calls_by_operation["session"]:
        if call.code != "ok":
            continue
        (first_index, last_index), session = context.get_call_window(call), call.details
        issues = context.ledger.issues[context.get_public_key(call.tenant, call.request["session_vault_id"])]
        is_issued = session["state"] == "SESSION_STATE_ISSUED"
        is_recorded = any(issue.session_id == session["session_id"] and issue.index <= last_index for issue in issues)
        if (is_issued and not is_recorded) or any(
            issue.index <= first_index for issue in issues[session["generation"] + is_issued :]
        ):
            yield Violation(
                "K3/stale-session",
                f"{describe_call(call)} shows {session} in the ledger indices {first_index} to {last_index}; the "
                f"vault's keys are at {[issue.index for issue in issues]}",
            )


def is_change_recorded(context: Context, call: Call) -> bool:
    """A repeated request is answered with ledger index 0. Its record must then be in effect during the call."""
    ledger, request, window = context.ledger, call.request, context.get_call_window(call)
    if call.operation == "replace":
        records = [
            record
            for record in ledger.by_kind["replace"]
            if (record.tenant, record.spending_key) == (call.tenant, request["spending_key"])
        ]
        is_in_effect = any(
            value.active_key == request["spending_key"] for value in ledger.credentials[call.tenant].list_values(window)
        )
    else:
        is_reopening = call.operation == "reopen"
        candidates = (
            ledger.records[call.ledger_index : call.ledger_index + 1]
            if call.ledger_index
            else ledger.by_kind["request_closing"]
        )
        records = [
            record
            for record in candidates
            if (record.public_key, record.certificate, record.is_reopening)
            == (request["public_key"], call.certificate, is_reopening)
        ]
        is_in_effect = any(
            (state.name == "open") == is_reopening and state.sequence == request["sequence"]
            for state in ledger.vault_states[request["public_key"]].list_values(window)
        )
    return any(
        record.sequence == request["sequence"]
        and (record.index == call.ledger_index if call.ledger_index else is_in_effect and record.index <= window[1])
        for record in records
    )


def has_action(records: list[Record], call: Call) -> bool:
    """Return whether one of records has the fields that the administrator's call expects."""
    expected = call.request["expected"].items()
    return any(all(getattr(record, field) == value for field, value in expected) for record in records)


def check_changes(context: Context) -> Iterator[Violation]:
    """The final ledger holds every change that a response has confirmed."""
    ledger = context.ledger
    for call in context.successful_calls:
        if (
            call.operation in ("close", "reopen", "replace")
            and call.via != "cli"
            and not is_change_recorded(context, call)
        ):
            yield Violation(
                "B1b/lost-change", f"{describe_call(call)} is not at index {call.ledger_index} of the final ledger"
            )
        if (
            call.operation in ("close", "reopen")
            and call.vault
            and (call.vault.state == "open") != (call.operation == "reopen")
        ):
            yield Violation(
                "L5/ineffective-closing", f"{describe_call(call)} succeeded with the state {call.vault.state}"
            )
        if call.operation in ("replace", "enroll") and not any(
            call.request["spending_key"] in value[:2]
            for value in ledger.credentials[call.tenant].list_values((0, context.get_call_window(call)[1]))
        ):
            yield Violation(
                "S5/lost-enrollment", f"{describe_call(call)} succeeded, and the ledger does not name its key"
            )
        if call.operation == "admin":
            candidates = (
                ledger.records[call.ledger_index : call.ledger_index + 1]
                if call.ledger_index
                else ledger.records[: context.get_call_window(call)[1] + 1]
            )
            if not has_action(candidates, call):
                yield Violation(
                    "A3/lost-action", f"{describe_call(call)} is not at index {call.ledger_index} of the final ledger"
                )


CHECKS = [check_linearizability, check_subjects, check_reshares, check_sessions, check_changes]
