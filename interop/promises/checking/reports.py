"""What a person is shown: key checks, the status, and the summaries of PSBTs."""

from collections.abc import Iterator

from checking.context import Context, Violation, describe_call
from history import Call


def describe_wrong_ejections(context: Context, call: Call, states: dict[str, str]) -> str:
    """states has the operators that the response shows. A verdict may appear in it before its certification."""
    shown_names = {name for name, state in states.items() if state.endswith("_EJECTED")}
    first_index = context.get_call_window(call)[0]
    due_names = {verdict.operator for verdict in context.verdicts if verdict.ledger_index <= first_index}
    if omitted_names := (due_names & states.keys()) - shown_names:
        return f"omits the acknowledged ejections of {sorted(omitted_names)}"
    cheater_names = {cheat.node for cheat in context.history.cheats if cheat.time < call.end}
    if honest_names := shown_names - cheater_names:
        return f"shows {sorted(honest_names)} as ejected before any cheat"
    return ""


def check_statuses(context: Context) -> Iterator[Violation]:
    for call in context.calls_by_operation["status"]:
        if problem := describe_wrong_ejections(context, call, call.details["operator_states"]):
            yield Violation("B5c/wrong-status", f"{describe_call(call)} {problem}")


def check_key_checks(context: Context) -> Iterator[Violation]:
    committees = {(key.public_key, key.generation): key.committee for key in context.keys}
    for call in context.calls_by_operation["check"]:
        if call.code != "ok":
            continue
        public_key, generation = (
            context.get_public_key(call.tenant, call.request["vault_id"]),
            call.details["generation"],
        )
        results = {holder["operator"]: holder["result"] for holder in call.details["holders"]}
        generations = context.ledger.generations[public_key].list_values(context.get_call_window(call))
        if generation < generations[0] or tuple(results) != committees.get((public_key, generation), tuple(results)):
            yield Violation(
                "K3/stale-key-check",
                f"{describe_call(call)} describes generation {generation} with the holders {list(results)}, expected "
                f"the committee of one of the generations {generations}",
            )
        if problem := describe_wrong_ejections(context, call, results):
            yield Violation("B5c/wrong-key-check", f"{describe_call(call)} {problem}")
        if call.details["proved_count"] != (proof_count := list(results.values()).count("HOLDER_RESULT_PROVED")):
            yield Violation(
                "L10/wrong-proof-count",
                f"{describe_call(call)} counts {call.details['proved_count']} proofs, and lists {proof_count}",
            )


def check_psbt_summaries(context: Context) -> Iterator[Violation]:
    for call in context.calls_by_operation["psbt"]:
        expected = call.request["summary"]
        if (summary := {field: call.details["review"][field] for field in expected}) != expected:
            yield Violation("S20/wrong-summary", f"{describe_call(call)} shows {summary}, expected {expected}")
        if not all(part in call.details.get("transaction", "") for part in call.request["transaction_parts"]):
            yield Violation(
                "S20/wrong-transaction", f"the transaction of {describe_call(call)} lacks an output or a signature"
            )


CHECKS = [check_statuses, check_key_checks, check_psbt_summaries]
