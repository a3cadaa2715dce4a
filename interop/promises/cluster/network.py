"""Partitions between loopback addresses, in a private network namespace."""

import itertools
import os
import pathlib
import subprocess
import sys
import threading
from collections.abc import Iterable

PARENT_NAMESPACE_VARIABLE = "PROMISES_PARENT_NETWORK_NAMESPACE"
CLIENT_HOST, OBSERVER_HOST = "127.0.0.1", "127.0.0.2"
FILTER_RULES = """table ip faults {
    set blocked { type ipv4_addr . ipv4_addr; }
    chain input { type filter hook input priority 0; ip saddr . ip daddr @blocked drop; }
}
"""


def enter_network_namespace(needs_mounts: bool) -> None:
    """Execute this program again in new namespaces, whose ports, packet filter and mounts affect nobody else."""
    namespace = str(pathlib.Path("/proc/self/ns/net").readlink())
    if PARENT_NAMESPACE_VARIABLE not in os.environ:
        flags = ["--net", *["--mount"] * needs_mounts, *["--map-root-user"] * (os.getuid() != 0)]
        environment = os.environ | {PARENT_NAMESPACE_VARIABLE: namespace, "PATH": os.environ["PATH"] + ":/usr/sbin"}
        os.execvpe("unshare", ["unshare", *flags, sys.executable, *sys.argv], environment)
    if namespace == os.environ[PARENT_NAMESPACE_VARIABLE]:
        raise RuntimeError(f"the process is still in its parent's network namespace, {namespace}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    apply_rules(FILTER_RULES)


def apply_rules(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Network:
    """Drops the packets of directed pairs of hosts, without an error. It needs enter_network_namespace."""

    def __init__(self) -> None:
        self.partitions: dict[str, set[tuple[str, str]]] = {}
        self.lock = threading.Lock()

    def set_partition(
        self, name: str, sources: Iterable[str], destinations: Iterable[str], is_symmetric: bool = True
    ) -> None:
        """Replace the partition with this name."""
        pairs = {
            (source, destination)
            for source, destination in itertools.product(sources, destinations)
            if source != destination
        }
        with self.lock:
            self.partitions[name] = pairs | {(destination, source) for source, destination in pairs if is_symmetric}
            elements = ", ".join(
                f"{source} . {destination}" for source, destination in set().union(*self.partitions.values())
            )
            apply_rules(
                "flush set ip faults blocked\n"
                + (f"add element ip faults blocked {{ {elements} }}\n" if elements else "")
            )

    def remove_partition(self, name: str) -> None:
        self.set_partition(name, (), ())
