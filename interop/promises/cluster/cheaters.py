"""The plan and the log of the nodes that run as `keyforge-testbed adversary`."""

import datetime
import json
import random

from cluster.cluster import Cluster
from cluster.node import Node
from history import Cheat, Json

DEALER_BEHAVIORS = [
    "invalid-share",
    "canceling-shares",
    "equivocate",
    "malformed-dealing",
    "invalid-justification",
    "rogue-key",
    "poison-absent",
    "wrong-constant",
]
PROVABLE_BEHAVIORS = [
    *DEALER_BEHAVIORS,
    "false-accusation",
    "invalid-partial",
    "invalid-extension",
    "invalid-product",
    "invalid-pad",
]
UNPROVABLE_BEHAVIORS = [
    "late",
    "withhold-answer",
    "invalid-endorsement",
    "delay-signing",
    "malformed-signing",
    "worst-delay",
]
RUNNER_BEHAVIORS = [
    "censor",
    "alter-sums",
    "split-views",
    "frame-dealer",
    "frame-accuser",
    "stall",
    "drop-relay",
    "withhold-dealings",
    "forge-check",
]


class Cheaters:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.nodes: list[Node] = []
        self.plan: Json = {"seed": seed, "groups": [], "config_paths": {}}

    def add_group(self, behavior: str, nodes: list[Node], start: float, probability: float) -> None:
        field = "runners" if nodes[0].role == "worker" else "nodes"
        self.plan["groups"].append(
            {"behavior": behavior, field: [node.name for node in nodes], "start_s": start, "probability": probability}
        )
        for node in nodes:
            self.nodes.append(node)
            node.command = [
                self.cluster.program_directory / "keyforge-testbed",
                "adversary",
                node.role,
                "--config",
                node.config_file,
                "--plan",
                self.cluster.directory,
            ]
            if node.role != "worker":
                self.plan["config_paths"][node.name] = str(node.config_file)

    def draw_groups(self, generator: random.Random, candidates: list[Node], last_start: float) -> None:
        """Select five provable operators, two unprovable ones, one replica's workers and possibly a coordinator."""
        operators = generator.sample(candidates, 7)
        for behavior in generator.sample(PROVABLE_BEHAVIORS, 5):
            self.add_group(behavior, [operators.pop()], generator.uniform(2, last_start), 0.3)
        self.add_group("accusation-flood", [operators.pop()], 0, 0.5)  # Disputes need signed pads.
        self.add_group(generator.choice(UNPROVABLE_BEHAVIORS), [operators.pop()], 5, 0.15)
        replica = generator.choice(self.cluster.replicas)
        workers = [worker for worker in self.cluster.workers if worker.replica_name == replica.name]
        for worker, behavior in zip(workers, generator.sample(RUNNER_BEHAVIORS, len(RUNNER_BEHAVIORS)), strict=False):
            self.add_group(behavior, [worker], 2, 0.3)
        if workers:
            self.add_group("corrupt-relay", workers, 2, generator.choice([0.15, 0.3, 1]))
        if generator.random() < 0.5:
            self.add_group(generator.choice(["stall", "cheat-signing"]), self.cluster.coordinators[:1], 5, 0.1)

    def write_plan(self, **fields: object) -> None:
        self.plan.update(fields)
        path = self.cluster.directory / "plan.new"
        path.write_text(json.dumps(self.plan))
        path.replace(self.cluster.directory / "plan.json")

    def start_cheating(self) -> None:
        self.write_plan(start_time=datetime.datetime.now(datetime.UTC).isoformat())

    def stop_cheating(self) -> None:
        self.write_plan(groups=[group | {"end_s": 0.001} for group in self.plan["groups"]])

    def read_log(self) -> list[Cheat]:
        path = self.cluster.directory / "events.jsonl"
        events = map(json.loads, path.read_text().splitlines() if path.exists() else [])
        return [
            Cheat(
                event["node"],
                event.get("attack") or event["behavior"],
                event["stage"],
                event.get("session_id", ""),
                event.get("victims", []),
                datetime.datetime.fromisoformat(event["time"]).timestamp(),
            )
            for event in events
        ]
