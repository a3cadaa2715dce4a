"""The audit log and the tenants' events. Each page must equal the ledger's records."""

import itertools
from collections.abc import Iterator

from checking.context import Context, Violation, describe_call
from checking.timelines import group_by
from formats.records import EXPORT_PURPOSE, Record
from history import (
    Call,
    ListedEvent,
)

CREDENTIAL_EVENT_KINDS = {
    "enroll": "enrollment",
    "cancel": "cancellation",
    "replace": "replacement",
    "activate": "activation",
}


def is_page_complete(call: Call, expected: list[ListedEvent], acknowledged_index: int) -> bool:
    """expected holds the final ledger's events from the start of the page."""
    listed = call.events or []
    if listed != expected[: len(listed)]:
        return False
    last_index = acknowledged_index
    if call.details.get("has_more"):  # The next page must not skip an event.
        last_index = (
            int(call.details["next_index"]) - 1 if call.operation == "audit" else int(call.details["next_cursor"])
        )
    return all(event.ledger_index > last_index for event in expected[len(listed) : len(listed) + 1])


def describe_difference(call: Call, expected: list[ListedEvent]) -> str:
    pairs = itertools.zip_longest(call.events or [], expected)
    actual_event, expected_event = next((pair for pair in pairs if pair[0] != pair[1]), (None, None))
    return f"{describe_call(call)} has {actual_event}, expected {expected_event}"


def check_audit_listings(context: Context) -> Iterator[Violation]:
    records = group_by(context.ledger.records, lambda record: record.tenant)
    for call in context.calls_by_operation["audit"]:
        if call.events is None:
            continue
        request, expected = call.request, []
        public_key = context.get_public_key(request["subject"], request["vault_id"])
        for record in records[request["subject"]]:
            if record.index < request.get("start_index", 0):
                continue
            if record.kind == "request" and public_key in ("", record.public_key):
                expected.append(
                    ListedEvent(
                        record.index,
                        "export" if record.purpose == EXPORT_PURPOSE else "sign",
                        record.request_id,
                        approvers=tuple(sorted(record.approvers)),
                    )
                )
            elif record.kind in CREDENTIAL_EVENT_KINDS and request["include_enrollments"]:
                expected.append(ListedEvent(record.index, CREDENTIAL_EVENT_KINDS[record.kind]))
        if not is_page_complete(call, expected, context.get_call_window(call)[0]):
            yield Violation("S11/wrong-audit-page", describe_difference(call, expected))


def get_event_kind(context: Context, record: Record) -> str:
    """Return the kind that docs/events.md gives to a vault's record, or ""."""
    if record.kind == "issue":
        return "issued" if context.ledger.issues[record.public_key][0] is record else "reshared"
    if record.kind == "request":
        return "export" if record.purpose == EXPORT_PURPOSE else "signed"
    if record.is_reopening:
        return "reopened"
    if record.is_final_closing_step():
        return "closed"
    return {"request_closing": "closing", "redraw": "redraw"}.get(record.kind, "")


def check_event_listings(context: Context) -> Iterator[Violation]:
    events: dict[str, list[ListedEvent]] = {tenant: [] for tenant in context.vault_ids}
    for record in context.ledger.records:
        if record.kind == "recover":
            for tenant_events in events.values():
                tenant_events.append(ListedEvent(record.index, "restart"))
        elif record.public_key in context.owners and (kind := get_event_kind(context, record)):
            tenant, vault_id = context.owners[record.public_key]
            events[tenant].append(ListedEvent(record.index, kind, record.request_id, vault_id))
    for call in context.calls_by_operation["events"]:
        if call.events is not None:
            expected = [event for event in events[call.tenant] if event.ledger_index > call.request["after"]]
            if not is_page_complete(call, expected, context.get_call_window(call)[0]):
                yield Violation("C21/wrong-event-page", describe_difference(call, expected))


CHECKS = [check_audit_listings, check_event_listings]
