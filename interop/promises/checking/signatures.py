"""Signatures, and the records that authorize them."""

from collections.abc import Iterator

from checking.context import Context, Violation, describe_call
from checking.timelines import group_by
from formats.records import ECDSA_PURPOSE, EXPORT_PURPOSE, Record
from formats.signatures import verify_bip340, verify_ecdsa, verify_ed25519
from history import (
    Call,
)


def is_record_of_call(record: Record, call: Call) -> bool:
    """The request ID of `signature submit` is not known in advance, and empty."""
    request = call.request
    return (
        record.tenant == call.tenant
        and request["request_id"] in ("", record.request_id)
        and (record.purpose == ECDSA_PURPOSE) == (request["key_type"] == "ecdsa")
        and all(
            getattr(record, field) == request[field] for field in ("public_key", "signer", "message_digest", "tweaks")
        )
    )


def verify_signature(call: Call) -> bool:
    arguments = call.request["verification_key"], call.request["message"], call.signature
    if call.request["key_type"] == "ecdsa":
        return verify_ecdsa(*arguments, call.details["recovery_id"])
    return (verify_ed25519 if call.request["key_type"] == "ed25519" else verify_bip340)(*arguments)


def check_signatures(context: Context) -> Iterator[Violation]:
    signatures_by_nonce: dict[bytes, bytes] = {}
    for call in context.calls_by_operation["sign"]:
        if call.code != "ok":
            continue
        if len(call.signature) != 64 or not verify_signature(call):
            yield Violation(
                "S17/invalid-ecdsa-signature" if call.request["key_type"] == "ecdsa" else "S3/invalid-signature",
                f"{describe_call(call)} returned {call.signature.hex()}",
            )
        if signatures_by_nonce.setdefault(call.signature[:32], call.signature) != call.signature:
            yield Violation("S4/repeated-nonce", f"{describe_call(call)} repeats the nonce point of another signature")
        if call.request["defect"]:
            yield Violation("S1/defective-request-signs", f"{describe_call(call)} succeeded")
        record = context.ledger.requests.get((call.tenant, call.request["request_id"] or call.details["request_id"]))
        if not record or record.index != call.ledger_index:
            yield Violation(
                "S1/unrecorded-signature",
                f"{describe_call(call)} is not at index {call.ledger_index} of the final ledger",
            )
        elif not is_record_of_call(record, call):
            yield Violation(
                "S10/other-request",
                f"{describe_call(call)} has signed under the record of another request, at ledger index {record.index}",
            )


def check_request_records(context: Context) -> Iterator[Violation]:
    calls = group_by(context.calls_by_operation["sign"], lambda call: call.request["message_digest"])
    for record in context.ledger.by_kind["request"]:
        credentials, description = (
            context.ledger.credentials[record.tenant].get_value(record.index - 1),
            f"the request at ledger index {record.index}",
        )
        if (
            record.signer != (credentials.recovery_key if record.purpose == EXPORT_PURPOSE else credentials.active_key)
            or record.expiry < record.time
        ):
            yield Violation("S1/unauthorized-record", f"{description} has expired, or is not by the entitled key")
        if context.ledger.requests[record.tenant, record.request_id] is not record:
            yield Violation("S10/repeated-record", f"{description} has the request ID of a later one")
        if record.purpose == EXPORT_PURPOSE:
            continue
        if not credentials.policy.is_satisfied_by(record.approvers):
            yield Violation(
                "S18/record-without-approvals",
                f"{description} has the approvers {record.approvers}, and needs {credentials.policy}",
            )
        if not any(
            is_record_of_call(record, call)
            and not call.request["defect"]
            and set(record.approvers) <= set(call.request["approvers"])
            for call in calls[record.message_digest]
        ):
            yield Violation("S1/unrequested-record", f"{description} follows from no valid request")


CHECKS = [check_signatures, check_request_records]
