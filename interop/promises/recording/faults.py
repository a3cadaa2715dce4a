"""Faults of replicas, workers, coordinators and operators. Each method returns once it has undone its fault."""

import re
import shutil
import signal
import time
from collections.abc import Callable

from cluster.cluster import kill_nodes, list_hosts, signal_nodes, start_nodes
from cluster.network import CLIENT_HOST
from cluster.node import Node
from history import COMMITTEE_SIZE, THRESHOLD
from recording.monitors import Archive
from recording.run import Run

DURATIONS = [0.05, 0.4, 1, 2.5, 4, 7]
DISK_STATES = ["intact", "empty", "old"]
# The fault model tolerates ten faulty witnesses. The others are operators that leave without notice.
UNRELIABLE_WITNESS_COUNT = 7

Step = Callable[[], object]


class FaultInjector:
    """The faults of one thread."""

    def __init__(self, run: Run, name: str) -> None:
        self.run = run
        self.cluster = run.cluster
        self.name = name
        self.generator = run.create_generator(name)
        # Only these operators lose their witness stores, or run twice.
        self.unreliable_witnesses = run.create_generator("witnesses").sample(
            run.list_honest_operators(), UNRELIABLE_WITNESS_COUNT
        )

    def wait_for_duration(self) -> None:
        time.sleep(min(self.generator.choice(DURATIONS), self.run.options.phase_seconds / 4))

    def kill_and_restart(self, nodes: list[Node], disks: list[str] | None = None) -> None:
        """disks has an element of DISK_STATES for each of the first nodes. The others keep their disks."""
        fault = self.run.record_fault("kill", nodes, " ".join((disks or [])[:6]))
        kill_nodes(nodes)
        kill_time = time.time()
        for node, disk in zip(nodes, disks or [], strict=False):
            if disk == "empty" or (disk == "old" and node.snapshots):
                node.replace_disk(
                    self.generator.choice(node.snapshots) if disk == "old" else None, node in self.unreliable_witnesses
                )
        self.wait_for_duration()
        if sum(node.process is not None for node in self.cluster.operators) < THRESHOLD <= len(nodes):
            fault.witness_outage = kill_time, time.time()
        start_nodes(nodes)
        self.run.wait_for_readiness(
            [node for node in nodes if node.role != "worker"],
            f"a restart of {fault.nodes[:5]} with the disks {(disks or [])[:5]}",
        )
        fault.end = time.time()

    def pause_nodes(self, nodes: list[Node]) -> None:
        fault = self.run.record_fault("pause", nodes)
        signal_nodes(nodes, signal.SIGSTOP)
        self.wait_for_duration()
        signal_nodes(nodes, signal.SIGCONT)
        fault.end = time.time()

    def partition_nodes(self, nodes: list[Node], peer_hosts: list[str], direction: str = "both") -> None:
        """direction is "both", "outbound" or "inbound", as seen from nodes."""
        fault = self.run.record_fault(
            "partition", nodes, f"{direction}, from {peer_hosts[:2]} and {len(peer_hosts[2:])} more"
        )
        sources, destinations = (
            (peer_hosts, list_hosts(nodes)) if direction == "inbound" else (list_hosts(nodes), peer_hosts)
        )
        self.cluster.network.set_partition(self.name, sources, destinations, direction == "both")
        self.wait_for_duration()
        self.cluster.network.remove_partition(self.name)
        fault.end = time.time()

    def choose_disks(self, count: int) -> list[str]:
        return self.generator.choices(DISK_STATES, k=count)

    def run_weighted_step(self, *steps: tuple[float, Step]) -> None:
        self.generator.choices([step for _, step in steps], [weight for weight, _ in steps])[0]()

    def restore_replicas(self, nodes: list[Node], archive: Archive) -> None:
        """Replace their disks with restores of the archive, which the running peers then extend."""
        fault = self.run.record_fault("restore", nodes)
        kill_nodes(nodes)
        for node in nodes:
            node.replace_disk()
            result = self.cluster.run_program(
                "referee", "restore", archive.directory, "--config", node.config_file, "--skip-key-verification"
            )
            self.run.record_expectation("D1", "`referee restore` succeeds", result.returncode and result.stderr)
        self.wait_for_duration()
        start_nodes(nodes)
        self.run.wait_for_readiness(nodes, f"a restore of {fault.nodes}")
        fault.end = time.time()

    def inject_replica_fault(self, transfer_leader: Step, archive: Archive) -> None:
        cluster, generator = self.cluster, self.generator
        leader_name = self.run.get_status().get("leader")
        replicas = sorted(generator.sample(cluster.replicas, 5), key=lambda node: node.name != leader_name)
        generator.choice(replicas).take_snapshot()
        nodes = generator.choice(
            [replicas[:1], replicas[:1], replicas[:2], replicas[1:2], replicas[1:2], replicas[1:3]]
        )
        peers = list_hosts(node for node in replicas if node not in nodes)
        pool = list_hosts(cluster.operators + cluster.coordinators)
        # A total outage would keep the rate of a closed loop below that at which workers relay.
        outage_weight = 0.3 if self.run.options.concurrency else 1
        self.run_weighted_step(
            (5, lambda: self.kill_and_restart(nodes, self.choose_disks(len(nodes)))),
            (outage_weight, lambda: self.kill_and_restart(generator.sample(replicas, 5), self.choose_disks(2))),
            (outage_weight, lambda: self.kill_and_restart(replicas[:3])),
            (2, lambda: self.pause_nodes(nodes)),
            (outage_weight, lambda: self.pause_nodes(replicas[: generator.choice([3, 5])])),
            (4, lambda: self.partition_nodes(nodes, peers, generator.choice(["both", "both", "outbound", "inbound"]))),
            (
                3,
                lambda: self.partition_nodes(
                    nodes, generator.choice([pool, peers + pool, [*peers, *pool, CLIENT_HOST]])
                ),
            ),
            (1, lambda: self.partition_nodes(replicas[:1], list_hosts(replicas[1:3]))),
            (1, transfer_leader),
            (2 * (archive.directory / "head.json").exists(), lambda: self.restore_replicas(nodes, archive)),
        )

    def inject_overlapping_faults(self) -> None:
        """Apply random steps to the replicas for 3 to 12 s. At most two at a time rejoin on another disk."""
        replicas, generator, network = self.cluster.replicas, self.generator, self.cluster.network
        damaged_nodes: set[Node] = set()

        def restart_process(node: Node) -> None:
            node.kill_process()
            node.start_process()

        def resume_process(node: Node) -> None:
            node = generator.choice(
                [other for other in replicas if other.is_paused or not other.get_process()] or [node]
            )
            node.send_signal(signal.SIGCONT)
            node.start_process()

        def replace_disk(node: Node) -> None:
            if len(damaged_nodes | {node}) <= 2:
                damaged_nodes.add(node)
                node.replace_disk(generator.choice([None, *node.snapshots, *node.snapshots[-1:]]))
                if generator.random() < 0.6:
                    node.start_process()

        def set_partition(_: Node) -> None:
            hosts, size = generator.sample(list_hosts(replicas), 5), generator.choice([1, 2, 2])
            network.set_partition(
                f"overlapping-{generator.randrange(2)}",
                hosts[:size],
                hosts[size : generator.choice([3, 4, 5, 5, 5])],
                generator.random() < 0.75,
            )

        steps: dict[str, tuple[float, Callable[[Node], None]]] = {
            "kill": (2, Node.kill_process),
            "terminate": (1, lambda node: node.kill_process(3)),
            "restart": (2, restart_process),
            "replace_disk": (4, replace_disk),
            "snapshot": (3, Node.take_snapshot),
            "pause": (1.5, lambda node: node.send_signal(signal.SIGSTOP)),
            "resume": (9, resume_process),
            "partition": (2.5, set_partition),
            "heal": (3, lambda _: network.remove_partition(f"overlapping-{generator.randrange(2)}")),
        }
        fault, end_time = self.run.record_fault("overlapping", replicas), time.monotonic() + generator.uniform(3, 12)
        while time.monotonic() < end_time:
            damaged_nodes -= {node for node in damaged_nodes if node.is_responsive() and not node.get_readiness_error()}
            name, node = (
                generator.choices(list(steps), [weight for weight, _ in steps.values()])[0],
                generator.choice(replicas),
            )
            self.run.write_note(f"  {name} {node.name}")
            steps[name][1](node)
            time.sleep(generator.choice([0, 0.02, 0.1, 0.3, 0.6, 1]))
        for index in range(2):
            network.remove_partition(f"overlapping-{index}")
        signal_nodes(replicas, signal.SIGCONT)
        start_nodes(replicas)
        self.run.wait_for_readiness(replicas, "overlapping faults")
        fault.end = time.time()

    def inject_worker_fault(self) -> None:
        cluster, generator = self.cluster, self.generator
        workers = [node for node in cluster.workers if not node.is_removed]
        worker = generator.choice(workers)
        siblings = [node for node in workers if node.replica_name == worker.replica_name]
        nodes = generator.choice([[worker], siblings, generator.sample(workers, len(workers) // 2)])
        operator_hosts = list_hosts(cluster.operators)
        peer_hosts = generator.choice(
            [list_hosts(cluster.replicas), operator_hosts, generator.sample(operator_hosts, generator.choice([1, 12]))]
        )
        self.run_weighted_step(
            (5, lambda: self.kill_and_restart(nodes)),
            (0.5, lambda: self.kill_and_restart(workers)),
            (2, lambda: self.pause_nodes(nodes)),
            (
                3,
                lambda: self.partition_nodes(
                    nodes, peer_hosts, generator.choice(["both", "both", "outbound", "inbound"])
                ),
            ),
            (0 if worker in self.run.cheaters.nodes else 1, lambda: self.replace_worker(worker)),
        )

    def replace_worker(self, worker: Node) -> None:
        fault = self.run.record_fault("replace_worker", [worker])
        self.cluster.remove_worker(worker)
        self.cluster.add_worker(
            next(node for node in self.cluster.replicas if node.name == worker.replica_name)
        ).start_process()
        self.wait_for_duration()
        worker.kill_process()
        fault.end = time.time()

    def restart_operators(self) -> None:
        nodes = self.generator.sample(self.run.list_honest_operators(), self.generator.choice([1, 2, 4]))
        self.kill_and_restart(nodes, self.choose_disks(len(nodes)))

    def inject_pool_fault(self) -> None:
        cluster, generator, operators = self.cluster, self.generator, self.run.list_honest_operators()
        for node in generator.sample(operators, 4):
            node.take_snapshot()
        nodes = generator.sample(operators, generator.choice([1, 2, 4]))
        coordinators = generator.sample(cluster.coordinators, generator.choice([1, 1, 2]))
        peers = generator.choice(
            [
                cluster.replicas + cluster.workers + cluster.coordinators,
                cluster.coordinators,
                cluster.workers or cluster.coordinators,
            ]
        )
        outage_weight = 0.3 if self.run.options.concurrency else 1

        def make_offline(inject_fault: Step) -> None:
            """Tell the cheaters that poison absent members."""
            self.run.cheaters.write_plan(offline_operators=[node.name for node in nodes])
            inject_fault()
            self.run.cheaters.write_plan(offline_operators=[])

        self.run_weighted_step(
            (4, lambda: make_offline(lambda: self.kill_and_restart(nodes, self.choose_disks(len(nodes))))),
            (1, lambda: make_offline(lambda: self.pause_nodes(nodes))),
            (2, lambda: self.partition_nodes(nodes, list_hosts(peers))),
            (outage_weight, lambda: self.pause_nodes(generator.sample(operators, COMMITTEE_SIZE - THRESHOLD + 8))),
            (
                outage_weight,
                lambda: self.kill_and_restart(operators, generator.choices(DISK_STATES, [6, 1, 1], k=len(operators))),
            ),
            (1, lambda: self.kill_and_restart(coordinators)),
            (1, lambda: self.pause_nodes(coordinators)),
            (1, lambda: self.run_duplicate_operator(generator.choice(self.unreliable_witnesses))),
        )

    def run_duplicate_operator(self, node: Node) -> None:
        """Run a second process with the same key file and empty stores."""
        if node.is_removed:
            return
        fault, directory = self.run.record_fault("duplicate", [node]), node.directory / "duplicate"
        directory.mkdir()
        with (node.directory / "duplicate.log").open("a") as log:
            (directory / "config.toml").write_text(re.sub(r"(?m)^telemetry.*\n", "", node.config_file.read_text()))
            process = self.cluster.start_program("operator", "run", "--config", directory / "config.toml", log=log)
        time.sleep(3)
        self.run.record_expectation(
            "O2", f"a duplicate of {node.name} keeps running", process.poll() and f"exit status {process.returncode}"
        )
        process.kill()
        process.wait()
        shutil.rmtree(directory)
        fault.end = time.time()
