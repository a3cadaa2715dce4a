"""The client of `keyforge proxy`."""

import http.client
import json
import pathlib
import socket
import subprocess
import threading
import time
from typing import NamedTuple

from history import Call, Json
from recording.client import Identity
from recording.tenants import Link, Tenant

CODES = {
    "unavailable": "timeout",
    "overloaded": "timeout",
    "incomplete": "timeout",
    "conflict": "failure",
    "access_denied": "permission_denied",
}
RESPONSE_TIMEOUT = 60


class ProxyProcess(NamedTuple):
    """A proxy keeps the certificate and the spending key with which it has started."""

    identity: Identity
    link: Link
    socket_file: pathlib.Path
    process: subprocess.Popen[str]

    def post_request(self, method: str, body: Json) -> tuple[str, Json]:
        """Return the code, as that of a command, and the response."""
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(RESPONSE_TIMEOUT)
        try:
            connection.sock.connect(str(self.socket_file))
            connection.request("POST", f"/{method}", json.dumps(body))
            response = connection.getresponse()
            fields: Json = json.load(response)
        except (OSError, http.client.HTTPException) as error:
            return "transport", {"message": repr(error)}
        finally:
            connection.close()
        code: str = "ok" if response.status == 200 else fields["code"]
        return CODES.get(code, code), fields


class Proxy:
    """The proxy of an enrolled tenant without approvers. The history has its calls as those of commands."""

    def __init__(self, tenant: Tenant) -> None:
        self.run = tenant.run
        self.tenant = tenant
        self.current: ProxyProcess | None = None
        self.lock = threading.Lock()

    def start_process(self) -> ProxyProcess:
        cluster, identity, link = self.run.cluster, self.tenant.identity, self.tenant.links[-1]
        socket_file = cluster.directory / f"{time.monotonic_ns()}.sock"
        with (cluster.directory / "proxy.log").open("a") as log:
            process = cluster.start_program(
                *("proxy", "--socket", socket_file, "--spending-key", link.signer.path),
                *("--profile", identity.profile_file, "--timeout", "20s"),
                log=log,
            )
        self.run.expect_condition("C18", "the proxy listens", lambda: not socket_file.exists(), poll_interval=0.05)
        return ProxyProcess(identity, link, socket_file, process)

    def get_process(self) -> ProxyProcess:
        with self.lock:
            self.current = self.current or self.start_process()
            return self.current

    def restart_if_outdated(self) -> None:
        """Until this call, the proxy uses a replaced spending key or a revoked certificate."""
        previous = self.get_process()
        status = previous.process.poll()
        self.run.record_expectation("C18", "the proxy keeps running", status is not None and f"exit status {status}")
        if status is not None or (previous.identity, previous.link) != (self.tenant.identity, self.tenant.links[-1]):
            self.current = self.start_process()
            previous.process.terminate()

    def call_method(self, operation: str, method: str, body: Json, request: Json | None = None) -> Call:
        proxy, start = self.get_process(), time.time()
        code, response = proxy.post_request(method, body)
        return self.run.client.record_call(proxy.identity, "cli", operation, request or body, start, code, response)
