"""Approvals that a tenant keeps between their signing and their submission."""

from collections.abc import Iterator

from checking.context import Context, Violation, describe_call
from history import Call


def list_calls_with_kept_approvals(context: Context) -> list[Call]:
    return [call for call in context.calls_by_operation["sign"] if call.request.get("approval_id")]


def check_single_use(context: Context) -> Iterator[Violation]:
    first_calls: dict[str, Call] = {}
    for call in list_calls_with_kept_approvals(context):
        if call.code == "ok":
            first = first_calls.setdefault(call.request["approval_id"], call)
            if first.request["request_id"] != call.request["request_id"]:
                yield Violation(
                    "S18/reused-approvals", f"{describe_call(call)} has the approvals of {describe_call(first)}"
                )


def check_removed_approvers(context: Context) -> Iterator[Violation]:
    for call in list_calls_with_kept_approvals(context):
        if call.code != "ok":
            continue
        window = context.ledger.find_last_index(call.request["approval_time"]), call.ledger_index
        policies = [value.policy for value in context.ledger.credentials[call.tenant].list_values(window)]
        voided_keys = {
            key
            for key in call.request["approvers"]
            if any(key not in policy.approvers | policy.required_approvers for policy in policies)
        }
        if not policies[-1].is_satisfied_by(set(call.request["approvers"]) - voided_keys):
            yield Violation(
                "S18/voided-approval",
                f"{describe_call(call)} needs {sorted(voided_keys)}, which were removed in the ledger indices {window}",
            )


CHECKS = [check_single_use, check_removed_approvers]
