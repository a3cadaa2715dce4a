"""Changes one element of a real history for each rule, and requires that the rule fails the run."""

import concurrent.futures
import dataclasses
import multiprocessing
import os
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from checking.rules import CHECKS_BY_RULE, check_history
from history import History

MAX_TARGET_COUNT = 8  # A change can be consistent with a concurrent call. The next target is then tried.


class Plant(NamedTuple):
    """In the history's list field_name, change_target's result replaces an element for which is_target holds."""

    field_name: str
    is_target: Callable[[Any], object]
    change_target: Callable[[Any], list[Any]]


def list_changed_histories(history: History, plant: Plant) -> Iterator[History]:
    elements = getattr(history, plant.field_name)
    indices = [index for index, element in enumerate(elements) if plant.is_target(element)]
    for index in indices[:: -(len(indices) // MAX_TARGET_COUNT + 1)]:
        changes: dict[str, Any] = {
            plant.field_name: [*elements[:index], *plant.change_target(elements[index]), *elements[index + 1 :]]
        }
        yield dataclasses.replace(history, **changes)


# Forked processes inherit these, because a closure cannot be pickled.
jobs: dict[str, tuple[History, Plant, set[str]]] = {}


def plant_violation(rule: str) -> str:
    history, plant, known_messages = jobs[rule]
    outcome = "without a target"
    for changed_history in list_changed_histories(history, plant):
        violations = check_history(changed_history, CHECKS_BY_RULE[rule])
        failures = [violation for violation in violations if violation.rule == rule and not violation.limit]
        if any(violation.message not in known_messages for violation in failures):
            return "reported"
        outcome = "missed"
    return outcome


def plant_violations(history: History, plants: dict[str, Plant], known_messages: set[str]) -> dict[str, str]:
    """Return "reported", "missed" or "without a target" for each rule. A report in known_messages does not count."""
    if difference := plants.keys() ^ CHECKS_BY_RULE.keys():
        raise ValueError(f"{sorted(difference)} lack a rule or a planted violation")
    jobs.update({rule: (history, plant, known_messages) for rule, plant in plants.items()})
    with concurrent.futures.ProcessPoolExecutor(
        min(len(os.sched_getaffinity(0)), 4), multiprocessing.get_context("fork")
    ) as executor:
        return dict(zip(plants, executor.map(plant_violation, plants), strict=True))
