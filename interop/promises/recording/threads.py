"""Loops and polling."""

import concurrent.futures
import random
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

Argument = TypeVar("Argument")
Result = TypeVar("Result")


class AbortedRunError(Exception):
    """The run cannot continue. The history already holds the violation."""


def map_in_parallel(
    function: Callable[[Argument], Result], arguments: Iterable[Argument], thread_count: int = 4
) -> list[Result]:
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, arguments))


def wait_until_clear(get_problem: Callable[[], object], timeout: float, poll_interval: float = 0.2) -> object:
    """Poll until get_problem returns a false value or timeout seconds pass. Return its last result."""
    deadline = time.monotonic() + timeout
    while (problem := get_problem()) and time.monotonic() < deadline:
        time.sleep(poll_interval)
    return problem


class Loop(NamedTuple):
    """Each of thread_count threads calls function repeatedly, after a random pause of mean_pause seconds."""

    function: Callable[[], object]
    mean_pause: float
    thread_count: int = 1


class ThreadGroup:
    """Runs loops. An exception ends its thread, and is appended to errors or, for an aborted run, sets is_aborted."""

    def __init__(self, loops: Iterable[Loop], errors: list[str], is_aborted: threading.Event) -> None:
        self.errors = errors
        self.is_aborted = is_aborted
        self.is_stopped = threading.Event()
        self.threads = [
            threading.Thread(target=self.run_loop, args=[loop], daemon=True)
            for loop in loops
            for _ in range(loop.thread_count)
        ]
        for thread in self.threads:
            thread.start()

    def run_loop(self, loop: Loop) -> None:
        try:
            while (
                not self.is_stopped.wait(loop.mean_pause * min(random.expovariate(1), 3))
                and not self.is_aborted.is_set()
            ):
                loop.function()
        except AbortedRunError:
            self.is_aborted.set()
        except Exception:
            self.errors.append(traceback.format_exc())

    def stop_loops(self, interrupt_calls: Callable[[], object] = lambda: None) -> None:
        """Wait for the running calls, and raise AbortedRunError if the run was aborted."""
        self.is_stopped.set()
        for thread in self.threads:
            while thread.is_alive():
                interrupt_calls()
                thread.join(0.2)
        if self.is_aborted.is_set():
            raise AbortedRunError
