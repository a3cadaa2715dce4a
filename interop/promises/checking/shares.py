"""The holders' shares."""

from collections.abc import Iterator

from checking.context import Context, Violation, describe_call, format_time
from formats.curves import verify_share
from history import (
    Key,
    ShareExport,
)


def check_export(context: Context, export: ShareExport, keys: dict[tuple[str, int], Key]) -> Iterator[Violation]:
    ledger, public_key, share, window = (
        context.ledger,
        export.key.public_key,
        export.share,
        context.get_window(export.start, export.end),
    )
    generations = ledger.generations[public_key].list_values(window)
    description = (
        f"`share export` of {export.key.tenant} {export.key.vault_id} on {export.operator} at "
        f"{format_time(export.start)}-{format_time(export.end)}, in the generations {generations},"
    )
    is_member = all(
        (public_key, generation) in keys and export.operator in keys[public_key, generation].committee
        for generation in generations
    )
    if export.is_required and is_member and (export.exit_status or share.get("unconfirmed")):
        yield Violation("B2/missing-share", f"after all faults, {description} gives no current share: {export.message}")
    if export.exit_status == 4 and is_member and not ledger.is_closed(public_key, window[1]):
        yield Violation("O4/member-without-share", f"{description} exits with status 4: {export.message}")
    if export.exit_status:
        return
    if not share.get("unconfirmed") and share["generation"] not in generations:
        yield Violation("O4/stale-share", f"{description} confirms generation {share['generation']}")
    key = keys.get((public_key, share["generation"]))
    if key and (
        key.committee[share["index"] - 1] != export.operator
        or not verify_share(key.curve, key.commitments, share["index"], share["share"])
    ):
        yield Violation("B2/invalid-share", f"{description} gives a share that does not match the commitments")
    is_granted = any(
        call.request["public_key"] == public_key and export.start - 330 < call.start < export.end
        for call in context.calls_by_operation["authorize_export"]
    )
    if ledger.credentials[export.key.tenant].get_value(window[0]).active_key and not (is_granted or export.is_offline):
        yield Violation("L7/unauthorized-export", f"{description} succeeded without an authorization")


def check_exports(context: Context) -> Iterator[Violation]:
    keys = {(key.public_key, key.generation): key for key in context.keys}
    for export in context.history.share_exports:
        yield from check_export(context, export, keys)


def check_possession(context: Context) -> Iterator[Violation]:
    for call in context.calls_by_operation["check"]:
        # docs/vaults.md: the holders of a closed vault erase their shares at their next rotation.
        if context.ledger.is_closed(
            context.get_public_key(call.tenant, call.request["vault_id"]), context.get_call_window(call)[1]
        ):
            continue
        failed_names = {
            holder["operator"]
            for holder in call.details.get("holders", ())
            if holder["result"] == "HOLDER_RESULT_FAILED"
        }
        if names := failed_names - set(context.history.cheaters):
            yield Violation(
                "B2/failed-proof",
                f"in {describe_call(call)}, the honest holders {sorted(names)} failed to prove their shares",
            )


CHECKS = [check_exports, check_possession]
