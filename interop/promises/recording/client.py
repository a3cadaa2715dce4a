"""The clients that write the history: one for the JSON API, and one for the command line."""

import base64
import http.client
import json
import random
import ssl
import threading
import time
from collections.abc import Callable

from cluster.cluster import Cluster
from cluster.network import CLIENT_HOST
from cluster.node import API_PORT, Node
from formats.records import Policy
from formats.signatures import Signer
from history import RETRYABLE_CODES, Call, Credentials, History, Json, Key, ListedEvent, Vault, Verdict

CLI_CODES = {0: "ok", 1: "failure", 2: "invalid_argument", 3: "timeout", 4: "not_found", -9: "canceled"}
DETAIL_FIELDS = (
    "binding_branch",
    "has_more",
    "next_index",
    "next_cursor",
    "address",
    "generation",
    "holders",
    "review",
    "transaction",
    "proved_count",
    "recovery_id",
    "request_id",
    "tenant_salt",
    "link_sequence",
    "needs_policy_epoch",
)


class Identity:
    """A client certificate with its private key and its profile. tenant is empty for other roles."""

    def __init__(self, cluster: Cluster, name: str, tenant: str = "") -> None:
        directory = cluster.directory / "clients"
        self.name = name
        self.tenant = tenant
        self.certificate_file = directory / f"{name}.crt"
        self.profile_file = directory / f"{name}.toml"
        if not self.certificate_file.exists():
            cluster.run_program("credentials", "create", name, "--dir", directory).check_returncode()
        settings = {
            "genesis": "../genesis.json",
            "certificate": f"{name}.crt",
            "private_key": f"{name}.key",
            "checkpoint_file": f"{name}.checkpoint",
            "endpoints": [f"{node.host}:{API_PORT}" for node in cluster.replicas],
        }
        self.profile_file.write_text("".join(f"{field} = {json.dumps(value)}\n" for field, value in settings.items()))
        self.signer = Signer(directory / f"{name}.key")
        self.tls_contexts: dict[str, ssl.SSLContext] = {}

    def get_tls_context(self, trusted_certificates: str) -> ssl.SSLContext:
        if trusted_certificates not in self.tls_contexts:
            context = ssl.create_default_context(cadata=trusted_certificates)
            context.load_cert_chain(self.certificate_file, self.signer.path)
            self.tls_contexts[trusted_certificates] = context
        return self.tls_contexts[trusted_certificates]


def parse_credentials(response: Json) -> Credentials:
    fields = response.get("approval_policy") or {}
    policy = Policy(
        fields.get("quorum", 0), frozenset(fields.get("approvers", ())), frozenset(fields.get("required_approvers", ()))
    )
    return Credentials(response["active_key"], response["pending_key"], response["recovery_key"], policy)


def parse_event(event: Json) -> ListedEvent:
    return ListedEvent(
        int(event["ledger_index"]),
        event["kind"],
        event.get("request_id", ""),
        event.get("vault_id", ""),
        tuple(sorted(event.get("approved_by", ()))),
    )


def parse_verdict(verdict: Json) -> Verdict:
    return Verdict(int(verdict["ledger_index"]), verdict["operator"], verdict["offense"])


class Client:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self.cluster = cluster
        self.history = history
        self.thread_state = threading.local()
        self.keys_by_content: dict[tuple[object, ...], Key] = {}
        # The workload selects its targets from the latest key and state, by tenant and vault ID.
        self.latest_keys: dict[str, dict[str, tuple[Key, str]]] = {}

    def post_request(
        self, identity: Identity, node: Node, method: str, body: Json, timeout: float, source_host: str = CLIENT_HOST
    ) -> tuple[str, bytes]:
        """Return the code and the body of the response. The code is "transport" if there is none."""
        connections, certificates = vars(self.thread_state), self.cluster.trusted_certificates
        name = f"{node.name} {identity.name} {source_host} {len(certificates)}"
        if name not in connections:
            connections[name] = http.client.HTTPSConnection(
                node.host,
                API_PORT,
                timeout=2,
                source_address=(source_host, 0),
                context=identity.get_tls_context(certificates),
            )
        connection = connections[name]
        try:
            connection.request(
                "POST",
                f"/keyforge.v1.KeyforgeService/{method}",
                json.dumps(body).encode(),
                {"Content-Type": "application/json"},
            )
            connection.sock.settimeout(timeout)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return "transport", json.dumps({"message": repr(error)}).encode()
        return "ok" if response.status == 200 else json.loads(content)["code"], content

    def parse_key(self, tenant: str, fields: Json) -> tuple[Key, str]:
        key = Key(
            tenant,
            fields["vault_id"],
            fields["curve"],
            fields.get("scheme", "schnorr"),  # The previous release omits it.
            fields["public_key"],
            fields["threshold"],
            tuple(fields["committee"]),
            tuple(fields["qualified"]),
            tuple(fields["commitments"]),
            fields["generation"],
            fields["session_id"],
            fields["pinned"],
            int(fields["ledger_index"]),
        )
        key = self.keys_by_content.setdefault(tuple(vars(key).values()), key)
        vaults = self.latest_keys.setdefault(tenant, {})
        if key.vault_id not in vaults or vaults[key.vault_id][0].generation <= key.generation:
            vaults[key.vault_id] = key, fields["state"]
        return key, fields["state"]

    def parse_response(self, call: Call, response: Json) -> None:
        if "commitments" in response:  # The CLI prints a key without an enclosing object.
            response = {"key": response}
        results = response.get("results", [])
        keys = [response.get("key"), *response.get("keys", ()), *(result.get("key") for result in results)]
        call.keys = [self.parse_key(call.tenant, fields) for fields in keys if fields]
        call.ledger_index = int(response.get("ledger_index", 0))
        call.details = {field: response[field] for field in DETAIL_FIELDS if field in response}
        if results:
            call.absent_vault_ids = [
                vault_id
                for vault_id, result in zip(call.request["vault_ids"], results, strict=True)
                if not result.get("key")
            ]
        if "verdicts" in response:
            call.verdicts = list(map(parse_verdict, response["verdicts"]))
        if "events" in response:
            call.events = list(map(parse_event, response["events"]))
        if "state" in response:
            call.vault = Vault(
                response["vault_id"], response["public_key"], response["state"], int(response["sequence"])
            )
        if "session" in response:
            call.details = {field: response["session"][field] for field in ("session_id", "state", "generation")}
        if "active_key" in response:
            call.credentials = parse_credentials(response)
        if "signature" in response:
            call.signature = (bytes.fromhex if call.via == "cli" else base64.b64decode)(response["signature"])

    def record_call(
        self, identity: Identity, via: str, operation: str, request: Json, start: float, code: str, response: Json
    ) -> Call:
        call = Call(
            operation,
            identity.tenant,
            identity.name,
            identity.signer.public_key_hex,
            via,
            request,
            start,
            time.time(),
            code,
        )
        if code == "ok":
            self.parse_response(call, response)
        else:
            call.message = response.get("message", "")[-600:]
            call.reason = (response.get("details") or [{}])[0].get("debug", {}).get("reason", "")
        self.history.calls.append(call)
        return call

    def call_api(
        self,
        identity: Identity,
        operation: str,
        method: str,
        body: Json,
        request: Json | None = None,
        timeout: float = 6,
    ) -> Call:
        """Make one attempt on one replica, without a pinned checkpoint, which would hide a stale read.

        The history stores request, or else body.
        """
        node = random.choice([node for node in self.cluster.replicas if node.process] or self.cluster.replicas)
        start = time.time()
        code, content = self.post_request(identity, node, method, body, timeout)
        return self.record_call(identity, node.name, operation, request or body, start, code, json.loads(content))

    def call_cli(
        self,
        identity: Identity,
        operation: str,
        request: Json,
        *arguments: object,
        list_field: str = "",
        timeout: int = 20,
    ) -> Call:
        """Run one command. Its SDK retries, fails over, pins a checkpoint and verifies.

        With list_field, the response has all printed lines in that field. Otherwise it is the last line.
        """
        start = time.time()
        result = self.cluster.run_program(
            *arguments, "--profile", identity.profile_file, "--json", "--timeout", f"{timeout}s"
        )
        response: Json = {"message": result.stderr.strip()}
        if result.returncode == 0:
            lines = list(map(json.loads, result.stdout.splitlines()))
            response = {list_field: lines} if list_field else (lines or [{}])[-1]
        return self.record_call(
            identity,
            "cli",
            operation,
            request,
            start,
            CLI_CODES.get(result.returncode, f"exit status {result.returncode}"),
            response,
        )

    def retry_call(self, make_call: Callable[[], Call], timeout: float = 40) -> Call:
        deadline = time.monotonic() + timeout
        while (
            (call := make_call()).code in RETRYABLE_CODES
            and time.monotonic() < deadline
            and not self.cluster.is_stopped
        ):
            time.sleep(0.25)
        return call
