"""The steps of docs/upgrading.md, for a cluster that the previous release has created and still serves."""

import time

from cluster.cluster import kill_nodes, start_nodes
from cluster.node import Node
from recording.administration import Administration
from recording.monitors import Archive
from recording.threads import AbortedRunError


class Upgrade:
    def __init__(self, administration: Administration, archive: Archive) -> None:
        self.run = administration.run
        self.cluster = administration.cluster
        self.administration = administration
        self.archive = archive
        self.generator = self.run.create_generator("upgrade")

    def restart_nodes(self, nodes: list[Node], is_previous: bool = False) -> None:
        kill_nodes(nodes)
        for node in nodes:
            node.command[0] = self.cluster.get_program(is_previous)
            self.cluster.write_config(node)
        start_nodes(nodes)

    def run_upgrade(self) -> None:
        """The load continues. No other fault or procedure may run."""
        cluster = self.cluster
        pool = [node for node in cluster.coordinators + cluster.operators if not node.is_removed]
        fault = self.run.record_fault("upgrade", cluster.replicas + pool)
        cluster.uses_previous_commands = False
        self.archive.kill_process()
        for start in range(0, len(pool), 8):
            self.restart_nodes(pool[start : start + 8])
            self.run.wait_for_readiness(pool[start : start + 8], "the installation of the release", "U1")
        selection = cluster.directory / "selection.json"
        cluster.run_program(
            *("admin", "set-protocol-version", 7, "--output", selection),
            *("--profile", self.administration.administrator.profile_file),
        ).check_returncode()
        if self.generator.random() < 0.5:
            self.restart_nodes(cluster.replicas)
            time.sleep(self.generator.uniform(1, 8))
            self.run.write_note("rollback")
            self.restart_nodes(cluster.replicas, is_previous=True)
            self.run.wait_for_readiness(cluster.replicas + pool, "the rollback", "U1")
            time.sleep(3)
        self.restart_nodes(cluster.replicas)
        cluster.sync_disk()
        call = self.run.client.call_cli(
            self.administration.administrator,
            "admin",
            {"attempt": 0, "expected": {"kind": "set_protocol_version"}},
            *("admin", "submit", selection),
            timeout=90,
        )
        if not self.run.record_expectation("U1", "the selection is committed", call.code != "ok" and call.message):
            raise AbortedRunError
        if cluster.disk:
            cluster.cut_power(cluster.replicas + pool)
            start_nodes(cluster.replicas + pool)
        self.run.wait_for_readiness(cluster.replicas + pool, "the selection", "U1")
        with self.archive.lock:  # Its next process encrypts.
            self.archive.kill_process()
            cluster.previous_directory = None
            self.archive.max_plaintext_index = int(self.run.get_status()["ledger_size"])
        for node in pool:
            cluster.write_config(node)
        fault.end = time.time()
