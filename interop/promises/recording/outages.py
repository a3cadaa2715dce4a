"""Long faults that need no recovery. The load continues, and no other fault or procedure may run."""

import pathlib
import re
import shutil
import time

from cluster.cluster import kill_nodes, start_nodes
from cluster.node import SECOND_MACHINE_STATUS, Node
from recording.threads import AbortedRunError
from recording.vault_load import VaultLoad

OUTAGE_KINDS = {
    "two_replicas_lost": "three or five replicas are down for over 30 s, and two of them return with empty disks",
    "lost_pool": "all honest operators are down for longer than repair.lost_after, and three stay away",
    "returning_machine": "a replica's machine is replaced, and the old one starts again",
    "first_disks": "two replicas start on their disks from before every disaster and every replacement of a key",
}
DEFAULT_LOST_AFTER = "5s"
REPLICA_OUTAGE_SECONDS, POOL_OUTAGE_SECONDS = 32, 16
OLD_MACHINE_HOST = "127.0.1.100"


class Outages:
    def __init__(self, vault_load: VaultLoad) -> None:
        self.run = vault_load.run
        self.cluster = vault_load.run.cluster
        self.vault_load = vault_load
        self.generator = self.run.create_generator("outages")
        self.first_disks: dict[Node, pathlib.Path] = {}
        if "first_disks" in self.run.options.outages:
            for node in self.generator.sample(self.cluster.replicas, 2):
                node.take_snapshot()
                self.first_disks[node] = node.snapshots.pop()

    def expect_new_key(self, promise: str, situation: str) -> None:
        tenant, vault_id = self.vault_load.tenants["tenant-4"], f"outage-{time.monotonic_ns()}"

        def get_problem() -> str:
            call = self.vault_load.create_key(tenant, vault_id, "ed25519", uses_cli=True)
            return "" if call.code == "ok" else f"{call.code}: {call.message}"

        if not self.run.expect_condition(promise, f"a key is issued {situation}", get_problem):
            raise AbortedRunError

    def lose_two_replicas(self) -> None:
        nodes = self.generator.sample(self.cluster.replicas, self.generator.choice([3, 5]))
        fault = self.run.record_fault("two_replicas_lost", nodes)
        kill_nodes(nodes)
        time.sleep(REPLICA_OUTAGE_SECONDS)
        start_nodes(nodes[2:])
        for node in nodes[:2]:
            node.replace_disk()
        start_nodes(nodes[:2])
        self.expect_new_key("R7", f"once {fault.nodes[:2]} have started with empty disks")
        self.run.wait_for_readiness(self.cluster.replicas, "the return of two replicas")
        fault.end = time.time()

    def stop_pool(self) -> None:
        operators = self.run.list_honest_operators()
        nodes = self.generator.sample(operators, len(operators))
        fault = self.run.record_fault("lost_pool", nodes)
        kill_nodes(nodes)
        start = time.time()
        time.sleep(POOL_OUTAGE_SECONDS)
        fault.witness_outage = start, time.time()
        start_nodes(nodes[3:])
        self.run.wait_for_readiness(nodes[3:], "an outage of the pool", "W6")
        self.expect_new_key("W6", f"while {fault.nodes[:3]} stay away")
        start_nodes(nodes[:3])
        self.run.wait_for_readiness(nodes[:3] + self.cluster.replicas, "the return of three operators", "W6")
        fault.end = time.time()

    def return_old_machine(self) -> None:
        """The new machine has the replica's address, as after a change of DNS. The old one keeps its disk."""
        node = self.generator.choice(self.cluster.replicas)
        fault = self.run.record_fault("returning_machine", [node])
        node.kill_process()
        node.take_snapshot()
        directory = node.snapshots.pop()
        node.replace_disk()
        node.start_process()
        self.run.wait_for_readiness([node], "the replacement of its machine", "R5")
        # Each line that has the replica's own address precedes the first table of peers.
        settings, separator, peers = node.config_file.read_text().partition("[[")
        settings = re.sub(rf"{re.escape(node.host)}\b", OLD_MACHINE_HOST, settings)
        (directory / "config.toml").write_text(settings + separator + peers)
        log_file = self.cluster.directory / f"old-{node.name}.log"
        with log_file.open("a") as log:
            process = self.cluster.start_program("referee", "run", "--config", directory / "config.toml", log=log)
        self.run.expect_condition(
            "R5",
            f"the old machine of {node.name} exits with status {SECOND_MACHINE_STATUS}",
            lambda: process.poll() != SECOND_MACHINE_STATUS and f"{process.poll()}: {log_file.read_text()[-500:]}",
        )
        process.kill()
        process.wait()
        shutil.rmtree(directory)
        self.run.wait_for_readiness(self.cluster.replicas, "the return of an old machine", "R5")
        self.expect_new_key("R5", "after the return of an old machine")
        fault.end = time.time()

    def restore_first_disks(self) -> None:
        fault = self.run.record_fault("first_disks", self.first_disks)
        for node, snapshot in self.first_disks.items():
            node.replace_disk(snapshot)
        start_nodes(self.first_disks)
        self.run.wait_for_readiness(self.cluster.replicas, "the return of disks from before every disaster", "R1")
        fault.end = time.time()

    def run_outage(self, kind: str) -> None:
        self.run.wait_for_readiness(self.cluster.replicas + self.run.list_honest_operators(), "the last fault")
        {
            "two_replicas_lost": self.lose_two_replicas,
            "lost_pool": self.stop_pool,
            "returning_machine": self.return_old_machine,
            "first_disks": self.restore_first_disks,
        }[kind]()
