"""Small histories for the cases that a run reaches too rarely for a planted violation.

Run `python3 -m unittest checking.test_examples` in interop/promises.
"""

import unittest
from typing import Any

from checking import durability, refusals
from checking.rules import Check, check_history
from formats.records import Record
from history import Call, Erasure, History

GENESIS = {"operators": [{"name": name, "failure_domain": name} for name in ("first", "second")], "tenants": []}
Entry = tuple[str, dict[str, Any]]


def list_violated_rules(check: Check, entries: list[Entry], **fields: Any) -> list[str]:
    """entries follow the genesis. The time of each record is its ledger index."""
    records = [Record(index, index, kind, b"", **values) for index, (kind, values) in enumerate([("", {}), *entries])]
    return [violation.rule for violation in check_history(History(GENESIS, records=records, **fields), [check])]


def register_epoch(epoch: int, operator: int = 0) -> Entry:
    return "register_epoch", {"operator": operator, "epoch": epoch}


def record_backup(size: int) -> Entry:
    return "backup", {"size": size, "counted_size": size}


class ErasureTest(unittest.TestCase):
    def check_erasure(self, entries: list[Entry], time: float = 100) -> list[str]:
        return list_violated_rules(durability.check_erasures, entries, erasures=[Erasure("first", 2, time)])

    def test_skipped_epoch_is_erasable_after_a_backup_of_a_later_registration(self) -> None:
        self.assertEqual(self.check_erasure([register_epoch(1), register_epoch(3), record_backup(3)]), [])

    def test_every_earlier_erasure_is_reported(self) -> None:
        cases: dict[str, tuple[list[Entry], float]] = {
            "no later registration": ([register_epoch(1), record_backup(2)], 100),
            "another operator's registration": ([register_epoch(1), register_epoch(3, 1), record_backup(3)], 100),
            "no backup": ([register_epoch(1), register_epoch(3)], 100),
            "a backup that ends before it": ([register_epoch(1), register_epoch(3), record_backup(2)], 100),
            "a backup after the erasure": ([register_epoch(1), register_epoch(3), record_backup(3)], 2.5),
            "a registered epoch": ([register_epoch(2), register_epoch(3), record_backup(3)], 100),
        }
        for name, (entries, time) in cases.items():
            with self.subTest(name):
                self.assertEqual(self.check_erasure(entries, time), ["L3/early-erasure"])


class RepeatedActionTest(unittest.TestCase):
    def check_refusal(self, recorded_name: str) -> list[str]:
        request = {"attempt": 1, "expected": {"kind": "add_auditor", "name": "auditor"}}
        call = Call("admin", "", "admin", "", "cli", request, 10, 11, "failure")
        return list_violated_rules(refusals.check_refusals, [("add_auditor", {"name": recorded_name})], calls=[call])

    def test_refusal_needs_the_record_of_an_earlier_attempt(self) -> None:
        self.assertEqual(self.check_refusal("auditor"), [])
        self.assertEqual(self.check_refusal("other"), ["C7/unjustified-refusal"])
