"""Each record that needs a tenant's authority must have it, and follow from a request."""

from collections.abc import Iterator

from checking.context import Context, Violation
from checking.timelines import CLOCK_TOLERANCE, group_by
from formats.records import EXPORT_PURPOSE
from history import (
    CLOSING_DELAY,
    ENROLLMENT_DELAY,
)


def check_credential_records(context: Context) -> Iterator[Violation]:
    ledger = context.ledger
    requests = {
        call.request["spending_key"]: call.request
        for call in context.calls_by_operation["replace"] + context.calls_by_operation["enroll"]
    }
    for record in ledger.by_kind["replace"]:
        previous, request = (
            ledger.credentials[record.tenant].get_value(record.index - 1),
            requests.get(record.spending_key),
        )
        if not request or request["signer"] != previous.recovery_key:
            yield Violation(
                "S6/unrequested-replacement", f"ledger index {record.index} follows from no request of the recovery key"
            )
        elif record.policy != (previous.policy if request["policy"] is None else request["policy"]):
            yield Violation(
                "S18/unrequested-policy",
                f"ledger index {record.index} changes {previous.policy} to {record.policy}; the request has "
                f"{request['policy']}",
            )
    for record in ledger.by_kind["enroll"]:
        if not record.is_delayed and any(
            key.tenant == record.tenant and key.ledger_index < record.index for key in context.keys
        ):
            yield Violation(
                "S7/missing-delay",
                f"the enrollment at ledger index {record.index} has no delay, although {record.tenant} has a vault",
            )
    for record in ledger.by_kind["activate"]:
        start_time = [
            other.time
            for other in ledger.by_kind["enroll"]
            if other.tenant == record.tenant and other.index < record.index
        ][-1]
        if record.time - start_time < ENROLLMENT_DELAY - CLOCK_TOLERANCE:
            yield Violation(
                "S7/early-activation",
                f"ledger index {record.index} activates a key {record.time - start_time:.2f} s after its enrollment",
            )
        if not ledger.credentials[record.tenant].get_value(record.index - 1).pending_key:
            yield Violation("S8/discarded-enrollment", f"ledger index {record.index} activates a discarded enrollment")


def check_vault_records(context: Context) -> Iterator[Violation]:
    ledger, closing_times = context.ledger, dict[str, float]()
    signers = {
        (call.operation, call.request["public_key"], call.request["signer"])
        for operation in ("reshare", "close")
        for call in context.calls_by_operation[operation]
        if call.request.get("is_redraw", True)
    }
    for record in ledger.records:
        if not record.public_key:
            continue
        description = f"the record {record.kind} at ledger index {record.index}"
        state = ledger.vault_states[record.public_key].get_value(record.index - 1).name
        credentials = ledger.credentials[context.get_tenant(record.public_key)].get_value(record.index)
        if state == "closed" and record.purpose != EXPORT_PURPOSE and record.kind != "redraw":
            yield Violation("L6/record-of-closed-vault", f"{description} is for a closed vault")
        if record.kind == "redraw" and ("reshare", record.public_key, credentials.active_key) not in signers:
            yield Violation("L2/unauthorized-redraw", f"{description} follows from no request of the spending key")
        if record.kind == "request_closing":
            closing_times[record.public_key] = record.time
            is_approved = record.is_reopening or (
                record.signer == credentials.recovery_key and ("close", record.public_key, record.signer) in signers
            )
            if not is_approved or not ledger.certificate_validities[record.certificate].get_value(record.index):
                yield Violation(
                    "L4/unauthorized-closing", f"{description} lacks a request, the recovery key or a valid certificate"
                )
        if record.is_final_closing_step():
            if (delay := record.time - closing_times[record.public_key]) < CLOSING_DELAY - CLOCK_TOLERANCE:
                yield Violation("L5/early-closing", f"{description} closes a vault {delay:.2f} s after its request")
            if state != "closing":
                yield Violation(
                    "L5/canceled-closing", f"{description} closes a vault after a reopening, a revocation or a recovery"
                )


def check_actions(context: Context) -> Iterator[Violation]:
    for body_hash, records in group_by(context.ledger.records, lambda record: record.body_hash).items():
        if body_hash and len(records) > 1:
            yield Violation(
                "A1/replayed-action", f"the ledger indices {[record.index for record in records]} hold the same action"
            )


CHECKS = [check_credential_records, check_vault_records, check_actions]
