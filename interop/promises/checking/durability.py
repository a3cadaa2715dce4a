"""Copies of the ledger, witnesses, disasters, erasures and pruning."""

import dataclasses
import math
from collections.abc import Iterator

from checking.context import Context, Violation, describe_call, format_time, get_shown_index
from formats.encoding import compute_merkle_root


def check_copies(context: Context) -> Iterator[Violation]:
    leaf_hashes = [record.leaf_hash for record in context.ledger.records]
    for copy in context.history.ledger_copies:
        size = len(copy.leaf_hashes)
        if copy.leaf_hashes != leaf_hashes[:size]:
            yield Violation(
                "R1/diverged-export" if copy.checkpoint else "D1/diverged-archive",
                f"the {size} entries of {copy.source} are no prefix of the final ledger",
            )
        if not copy.checkpoint:
            if any(record.size > size for record in context.ledger.by_kind["backup"]):
                yield Violation(
                    "D2/unstored-backup", f"the ledger records a backup beyond the archive's {size} entries"
                )
        elif (
            len({approval["signer"] for approval in copy.checkpoint["approvals"]}) < 3
            or compute_merkle_root(tuple(copy.leaf_hashes)).hex() != copy.checkpoint["root"]
        ):
            yield Violation(
                "C3/uncertified-export",
                f"the checkpoint of {copy.source} has fewer than three signers, or another root",
            )


def check_witness_outages(context: Context) -> Iterator[Violation]:
    for fault in context.history.faults:
        if fault.witness_outage:
            start, end = fault.witness_outage
            shown_index = max((get_shown_index(call) for call in context.calls if call.end < end), default=0)
            shown_index = max(shown_index, context.get_window(end, end)[0])
            if shown_index > (last_index := context.ledger.find_last_index(start)):
                yield Violation(
                    "W1/unwitnessed-output",
                    f"a response showed ledger index {shown_index} by {format_time(end)}, although no quorum of "
                    f"witnesses was reachable after index {last_index}",
                )


def check_disasters(context: Context) -> Iterator[Violation]:
    ledger = context.ledger
    for disaster in context.history.disasters:
        description = f"the disaster {disaster.kind} at {format_time(disaster.kill_time)}"
        for call in context.successful_calls:
            if disaster.kill_time < call.start and call.end < disaster.recover_time:
                yield Violation(
                    "D7/answer-before-recovery",
                    f"after {description}, {describe_call(call)} succeeded before `referee recover`",
                )
        recovery = next((record for record in ledger.by_kind["recover"] if record.time > disaster.kill_time), None)
        if not recovery or recovery.has_loss:
            yield Violation("D6/unrecorded-recovery", f"the ledger has no recovery without loss after {description}")
            continue
        for call in context.calls:
            if call.end < disaster.recover_time and get_shown_index(call) >= recovery.size:
                yield Violation(
                    "D5/lost-record",
                    f"{description} left {recovery.size} entries, although {describe_call(call)} showed ledger index "
                    f"{get_shown_index(call)}",
                )
        for record in ledger.by_kind["issue"]:
            if ledger.openings[record.session_id].index < recovery.index < record.index:
                yield Violation(
                    "D6/resumed-session",
                    f"the key at ledger index {record.index} is from a session that opened before {description}",
                )


def check_erasures(context: Context) -> Iterator[Violation]:
    ledger = context.ledger
    for erasure in context.history.erasures:
        retirement_indices = [
            record.index
            for record in ledger.by_kind["retire_epoch"]
            if ledger.operator_names[record.operator] == erasure.operator and record.epoch >= erasure.epoch
        ]
        registration_indices = {
            record.epoch: record.index
            for record in ledger.by_kind["register_epoch"]
            if ledger.operator_names[record.operator] == erasure.operator
        }
        if erasure.epoch not in registration_indices:  # No share uses it, and a later epoch ends its registration.
            retirement_indices += [index for epoch, index in registration_indices.items() if epoch > erasure.epoch]
        if not any(
            record.counted_size > min(retirement_indices, default=math.inf) and record.time < erasure.time
            for record in ledger.by_kind["backup"]
        ):
            yield Violation(
                "L3/early-erasure",
                f"{erasure.operator} erased epoch {erasure.epoch} by {format_time(erasure.time)}, before a recorded "
                f"backup held its retirement at {retirement_indices[:1]}",
            )


def check_pruning(context: Context) -> Iterator[Violation]:
    ledger = context.ledger
    pruning_indices = {
        list_index: record.index for record in ledger.by_kind["prune"] for list_index in record.list_indices
    }
    for record in ledger.records:
        if not record.list_index:
            continue
        pruning_index = pruning_indices.get(record.list_index, 0)
        if not any(
            backup.counted_size > record.list_index and backup.index < pruning_index
            for backup in ledger.by_kind["backup"]
        ):
            yield Violation(
                "L13/pruned-without-backup",
                f"ledger index {record.index} was pruned at index {pruning_index}, before a recorded backup held its "
                f"list at index {record.list_index}",
            )
        originals = context.history.archived_records[record.index : record.index + 1]
        if context.history.archived_records and not any(
            not original.list_index
            and dataclasses.replace(original, qualified=(), list_index=record.list_index) == record
            for original in originals
        ):
            yield Violation(
                "L13/unarchived-entry", f"the archive lacks the original of the stub at index {record.index}"
            )
        generations = ledger.generations[record.public_key]
        if record.kind == "issue" and not 0 < generations.get_value(record.index) < generations.get_value(
            record.list_index
        ):
            yield Violation(
                "L13/pruned-needed-generation",
                f"ledger index {record.index} is pruned, and was generation 0 or the current one",
            )


CHECKS = [check_copies, check_witness_outages, check_disasters, check_erasures, check_pruning]
