"""Verdicts, compared with the cheaters' own log."""

import math
from collections.abc import Iterator

from checking.context import Context, Violation, describe_call, format_time
from checking.timelines import CLOCK_TOLERANCE, group_by
from cluster.cheaters import DEALER_BEHAVIORS, PROVABLE_BEHAVIORS, RUNNER_BEHAVIORS
from history import FAULT_EFFECT_SECONDS, MIN_FAULTLESS_KEY_COUNT, Cheat

MAX_EXCLUDING_FRACTION = 0.5


def check_verdict_order(context: Context) -> Iterator[Violation]:
    verdicts, history = context.verdicts, context.history
    for call in context.calls:
        if call.verdicts and call.verdicts != verdicts[: len(call.verdicts)]:
            yield Violation("B5b/verdict-order", f"{describe_call(call)} is no prefix of the longest list of verdicts")
    if [verdict.ledger_index for verdict in verdicts] != [record.index for record in context.ledger.by_kind["verdict"]][
        : len(verdicts)
    ]:
        yield Violation("B5b/unrecorded-verdict", f"{verdicts} is no prefix of the final ledger's verdicts")
    if len({verdict.operator for verdict in verdicts}) != len(verdicts):
        yield Violation("E4/second-verdict", f"an operator has two verdicts in {verdicts}")
    watched = history.watched_verdicts
    due_count = (
        context.ledger.verdict_counts.get_value(context.ledger.find_last_index(history.audit_start))
        if history.audit_end < math.inf
        else 0
    )
    if watched[: len(verdicts)] != verdicts[: len(watched)] or len(watched) < due_count:
        yield Violation(
            "E5/wrong-watch",
            f"`verdict list --follow`, resumed from its cursor, printed {watched}, expected {verdicts}",
        )


def check_ejections(context: Context) -> Iterator[Violation]:
    for verdict in context.verdicts:
        record = context.ledger.find_record(verdict.ledger_index)
        if record and not any(
            cheat.node == verdict.operator
            and cheat.behavior in PROVABLE_BEHAVIORS
            and cheat.time < record.time + CLOCK_TOLERANCE
            for cheat in context.history.cheats
        ):
            yield Violation("B3b/honest-ejection", f"{verdict} follows no provable cheat of that operator")
    for cheat in context.history.cheats:
        if cheat.stage == "succeeded":
            yield Violation(
                "R11/accepted-forgery",
                f"an honest node accepted the forgery {cheat.behavior} of {cheat.node} at {format_time(cheat.time)}",
            )


def has_outage(context: Context, cheat: Cheat) -> bool:
    """Return whether a victim, or any node other than an operator, had a fault within 2 s of the cheat."""
    return context.has_fault(
        cheat.time - 2,
        cheat.time + 2,
        lambda fault: any(name in cheat.victims or name not in context.ledger.failure_domains for name in fault.nodes),
    )


def list_sessions_of_lying_runners(context: Context) -> set[str]:
    return {cheat.session_id for cheat in context.history.cheats if cheat.behavior in RUNNER_BEHAVIORS}


def check_cheaters(context: Context) -> Iterator[Violation]:
    """The labels are the first two limits of docs/security.md, and the powers of a compromised worker."""
    keys = {key.session_id: key for key in context.keys if key.generation == 0}
    ejected_names, lying_sessions = (
        {verdict.operator for verdict in context.verdicts},
        list_sessions_of_lying_runners(context),
    )
    delivered_cheats = (
        cheat for cheat in context.history.cheats if cheat.stage == "delivered" and cheat.behavior in PROVABLE_BEHAVIORS
    )
    for name, cheats in group_by(delivered_cheats, lambda cheat: cheat.node).items():
        may_be_undetected = True
        for cheat in cheats:
            is_obscured = has_outage(context, cheat) or cheat.session_id in lying_sessions
            may_be_undetected &= is_obscured
            key = keys.get(cheat.session_id)
            if key and cheat.behavior in DEALER_BEHAVIORS and name in key.list_dealers():
                may_be_undetected = False
                is_limit = is_obscured or cheat.behavior in ("poison-absent", "equivocate")
                yield Violation(
                    "B4a/qualified-cheater",
                    f"{name} ({cheat.behavior}, victims {cheat.victims}, at {format_time(cheat.time)}) is qualified "
                    f"in {key}",
                    "cheater-qualifies-before-ejection" if is_limit else "",
                )
        if name not in ejected_names and context.history.audit_end < math.inf:
            yield Violation(
                "B4b/unejected-cheater",
                f"{name} delivered {len(cheats)} cheats ({cheats[0].behavior}, first at "
                f"{format_time(cheats[0].time)}), and has no verdict",
                "unqualified-cheater-is-not-ejected" if may_be_undetected else "",
            )


def check_exclusions(context: Context) -> Iterator[Violation]:
    """A late dealer explains single exclusions. It does not explain them in most keys of honest runners."""
    lying_sessions, sessions, exclusions = list_sessions_of_lying_runners(context), set[str](), dict[str, str]()
    for key in context.keys:
        record = context.ledger.find_record(key.ledger_index)
        if key.generation or not record or context.has_fault(record.time - FAULT_EFFECT_SECONDS, record.time):
            continue
        sessions.add(key.session_id)
        if names := set(key.committee) - set(key.list_dealers()) - set(context.history.cheaters):
            exclusions[key.session_id] = f"without a fault, {key} excludes the honest dealers {sorted(names)}"
    key_count, exclusion_count = len(sessions - lying_sessions), len(exclusions.keys() - lying_sessions)
    is_systematic = key_count >= MIN_FAULTLESS_KEY_COUNT and exclusion_count > MAX_EXCLUDING_FRACTION * key_count
    for session_id, message in exclusions.items():
        if session_id in lying_sessions:
            yield Violation("B9/excluded-dealer", message, "lying-runner-excludes-dealers")
        else:
            yield Violation(
                "B9/excluded-dealer",
                f"{message}; {exclusion_count} of {key_count} such keys exclude one",
                "" if is_systematic else "slow-dealer-is-left-out",
            )


CHECKS = [check_verdict_order, check_ejections, check_cheaters, check_exclusions]
