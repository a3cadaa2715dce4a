"""Reads, listings, exports and forbidden calls."""

import json
import random
import time

from cluster.node import Node
from formats.derivation import derive_output_key
from history import Json, Key, ShareExport
from recording.client import Identity
from recording.proxy import Proxy
from recording.tenants import Tenant
from recording.threads import Loop
from recording.vault_load import VaultLoad

CHAINS = {"ed25519": "solana", "secp256k1": "bitcoin-taproot", "ecdsa": "bitcoin-segwit"}


class ReadLoad:
    def __init__(self, vault_load: VaultLoad, proxy: Proxy) -> None:
        self.proxy = proxy
        self.vault_load = vault_load
        self.run = vault_load.run
        self.client = vault_load.client
        self.tenants = vault_load.tenants
        self.auditors: list[Identity] = []  # Only the last one is not revoked.

    def list_loops(self) -> list[Loop]:
        return [
            Loop(self.send_read, 0.12, 4),
            Loop(self.send_key_listing, 0.8),
            Loop(self.send_verdict_listing, 0.3, 2),
            Loop(self.send_audit_listing, 1),
            Loop(self.send_event_listing, 1),
            Loop(self.send_key_check, 3),
            Loop(self.send_address_query, 0.7),
            Loop(self.send_status_query, 0.7),
            Loop(self.send_session_query, 0.4),
            Loop(self.send_forbidden_request, 0.4),
            Loop(self.send_share_export, 1, 2),
            Loop(self.send_file_export, 2.5),
        ]

    def send_read(self) -> None:
        tenant, choice = self.tenants.choose_tenant(), random.random()
        key, identity = tenant.choose_key(), tenant.identity
        vault_id = key.vault_id if random.random() < 0.6 else random.choice(self.vault_load.requested_vaults[-6:])[1]
        if choice < 0.02:
            self.client.call_cli(identity, "get", {"vault_id": vault_id}, "key", "get", vault_id)
        elif choice < 0.45:
            self.client.call_api(identity, "get", "GetKey", {"vault_id": vault_id})
        elif choice < 0.55:
            vault_ids = [vault_id, *(self.tenants.choose_tenant().choose_key().vault_id for _ in range(5))]
            self.client.call_api(
                identity,
                "get_keys",
                "GetKeys",
                {"lookups": [{"vault_id": name} for name in vault_ids]},
                {"vault_ids": vault_ids},
            )
        elif choice < 0.7:
            self.client.call_api(identity, "get_vault", "GetVault", {"vault_id": vault_id})
        elif choice < 0.8:
            key = random.choice([key, key, self.tenants.choose_tenant().choose_key()])
            query = bytes.fromhex(key.public_key)
            if key.get_type() == "secp256k1":
                query = random.choice([query, query[1:], derive_output_key(query)])
            self.client.call_api(
                identity, "find_vault", "GetVault", {"public_key": query.hex()}, {"public_key": key.public_key}
            )
        elif choice < 0.9:
            body = {"vault_id": key.vault_id, "chain": CHAINS[key.get_type()]}
            is_previous = self.run.cluster.previous_directory is not None  # That release checks no spending key.
            self.client.call_api(identity, "address", "GetAddress", body, body | {"allows_no_key": is_previous})
        else:
            tenant.read_credentials()

    def send_address_query(self) -> None:
        """Ask the API, the command or the proxy for an address: often a derived one, or that of a closed vault."""
        tenant = self.tenants.choose_tenant()
        unusable_keys = [key for key, state in tenant.list_known_keys() if state != "open"]
        key = random.choice(unusable_keys) if unusable_keys and random.random() < 0.4 else tenant.choose_key()
        has_path = key.curve == "secp256k1" and tenant.link and random.random() < 0.6
        path = [random.randrange(2), random.randrange(2**31)] if has_path else []
        body = {"vault_id": key.vault_id, "chain": CHAINS[key.get_type()]}
        if path:
            body["path"] = f"m/{path[0]}/{path[1]}"
        request, choice = body | {"child_key": tenant.derive_child_key(key, path).hex()}, random.random()
        if choice < 0.3:
            flags = [f"--{name}={body[name]}" for name in ("chain", "path") if name in body]
            self.client.call_cli(
                tenant.identity, "address", request | {"allows_no_key": True}, "key", "address", key.vault_id, *flags
            )
        elif choice < 0.8 and tenant is self.proxy.tenant:
            self.proxy.call_method("address", "GetAddress", body, request)
        else:
            self.client.call_api(tenant.identity, "address", "GetAddress", body, request)

    def send_status_query(self) -> None:
        """Only a status that is ready or serving claims to be current, so no other is recorded."""
        proxy, node, start = self.proxy.get_process(), random.choice(self.run.cluster.replicas), time.time()
        if random.random() < 0.4:
            identity, via, status = proxy.identity, "cli", proxy.post_request("GetStatus", {})[1]
        else:
            identity, via = self.run.observer, node.name
            status = json.loads(self.client.post_request(identity, node, "GetStatus", {}, 6)[1])
        if status.get("ready") or status.get("serving"):
            states = {operator["name"]: operator["state"] for operator in status["operators"]}
            self.client.record_call(identity, via, "status", {}, start, "ok", {}).details["operator_states"] = states

    def list_keys(
        self, tenant: Tenant, after_vault_id: str = "", page_size: int = 200, page_count: int = 10**6
    ) -> list[tuple[Key, str]]:
        keys: list[tuple[Key, str]] = []

        def get_body() -> Json:
            return {"after_vault_id": keys[-1][0].vault_id if keys else after_vault_id, "page_size": page_size}

        for _ in range(page_count):
            call = self.client.retry_call(lambda: self.client.call_api(tenant.identity, "list", "ListKeys", get_body()))
            keys += call.keys
            if not call.details.get("has_more"):
                break
        return keys

    def send_key_listing(self) -> None:
        tenant = self.tenants.choose_tenant()
        if random.random() < 0.06 and tenant.name != "tenant-5":
            self.client.call_cli(tenant.identity, "list", {"after_vault_id": ""}, "key", "list", list_field="keys")
        else:
            self.list_keys(tenant, random.choice(["", tenant.choose_key().vault_id]), random.choice([1, 7, 30]), 3)

    def send_verdict_listing(self) -> None:
        identity = self.tenants.choose_tenant().identity
        if random.random() < 0.04:
            self.client.call_cli(identity, "verdicts", {}, "verdict", "list", list_field="verdicts")
        else:
            self.client.call_api(identity, "verdicts", "ListVerdicts", {})

    def send_audit_listing(self) -> None:
        tenant, has_enrollments = self.tenants.choose_tenant(), random.random() < 0.5
        vault_id = random.choice(["", tenant.choose_key().vault_id])
        request = {"subject": tenant.name, "vault_id": vault_id, "include_enrollments": has_enrollments}
        if random.random() < 0.15:
            self.client.call_cli(
                tenant.identity,
                "audit",
                request,
                "signature",
                "list",
                *filter(None, [vault_id]),
                f"--enrollments={has_enrollments}",
                list_field="events",
            )
            return
        identity = tenant.identity if vault_id else random.choice([tenant.identity, *self.auditors[-2:]])
        body: Json = {"vault_id": vault_id} if vault_id else {"tenant": tenant.name}
        body |= {
            "include_enrollments": has_enrollments,
            "page_size": random.choice([3, 100]),
            "start_index": random.choice([0, tenant.choose_key().ledger_index]),
        }
        for _ in range(4):
            call = self.client.call_api(identity, "audit", "ListAuditEvents", body, request | body)
            if not call.details.get("has_more"):
                break
            body["start_index"] = int(call.details["next_index"])

    def send_event_listing(self) -> None:
        tenant = self.tenants.choose_tenant()
        after = random.choice([0, tenant.choose_key().ledger_index])
        if random.random() < 0.15 and tenant.name != "tenant-5":
            self.client.call_cli(
                tenant.identity, "events", {"after": after}, "event", "list", "--after", after, list_field="events"
            )
            return
        for _ in range(4):
            call = self.client.call_api(
                tenant.identity, "events", "ListEvents", {"after": after, "page_size": random.choice([3, 100])}
            )
            if not call.details.get("has_more"):
                break
            after = int(call.details["next_cursor"])

    def send_key_check(self) -> None:
        tenant = self.tenants.choose_tenant()
        self.client.call_api(
            tenant.identity, "check", "CheckKey", {"vault_id": tenant.choose_key().vault_id}, timeout=15
        )

    def send_session_query(self) -> None:
        tenant, vault_id, _ = random.choice(self.vault_load.requested_vaults[-8:])
        self.client.call_api(
            tenant.identity, "session", "GetSession", {"vault_id": vault_id}, {"session_vault_id": vault_id}
        )

    def send_forbidden_request(self) -> None:
        """Use a revoked certificate, or a method that the caller's role lacks."""
        tenant, choice = self.tenants.choose_tenant(), random.random()
        if choice < 0.4 and tenant.revoked_identities:
            create_body = {"vault_id": self.vault_load.create_vault_id(), "curve": "ed25519", "scheme": "schnorr"}
            requests: list[tuple[str, str, Json]] = [
                ("get", "GetKey", {"vault_id": tenant.choose_key().vault_id}),
                ("verdicts", "ListVerdicts", {}),
                ("create", "CreateKey", create_body),
            ]
            self.client.call_api(random.choice(tenant.revoked_identities[-2:]), *random.choice(requests))
        elif choice < 0.7 and self.auditors:
            self.client.call_api(random.choice(self.auditors), "verdicts", "ListVerdicts", {})
        else:
            other = self.tenants.choose_tenant(lambda other: other is not tenant)
            calls: list[tuple[Identity, str, Json]] = [
                (tenant.identity, "ListAuditEvents", {"tenant": other.name}),
                (tenant.identity, "RecoverReplica", {}),
                (tenant.identity, "TransferLeader", {}),
            ]
            calls += [(auditor, "CreateKey", {"vault_id": "auditor"}) for auditor in self.auditors[-1:]]
            identity, method, body = random.choice(calls)
            self.client.call_api(identity, "forbidden", method, body, {"method": method})

    def authorize_export(self, key: Key) -> None:
        tenant = self.tenants[key.tenant]
        if tenant.link:
            self.client.call_cli(
                tenant.identity,
                "authorize_export",
                {"public_key": key.public_key, "vault_id": key.vault_id},
                "spending-key",
                "authorize-export",
                key.vault_id,
                "--recovery-key",
                tenant.recovery_key.path,
            )

    def export_share(self, key: Key, node: Node, is_required: bool = False) -> None:
        start = time.time()
        result = self.run.cluster.run_program(
            "share",
            "export",
            key.public_key,
            "--config",
            node.config_file,
            "--json",
            "--timeout",
            "30s" if is_required else "8s",
        )
        self.run.history.share_exports.append(
            ShareExport(
                key,
                node.name,
                start,
                time.time(),
                result.returncode,
                result.stderr[-300:],
                json.loads(result.stdout or "{}"),
                is_required,
            )
        )

    def send_share_export(self) -> None:
        """Ask members, or rarely other operators, for their shares: with the tenant's authorization, or without one."""
        key = self.tenants.choose_tenant(lambda tenant: not tenant.link if random.random() < 0.5 else True).choose_key()
        if random.random() < 0.4:
            self.authorize_export(key)
        nodes = [
            node
            for node in self.run.list_honest_operators()
            if node.is_responsive() and (node.name in key.committee or random.random() < 0.2)
        ]
        for node in random.sample(nodes, min(len(nodes), 2)):
            self.export_share(key, node)

    def verify_export(self, identity: Identity, kind: str, *arguments: object, is_required: bool = False) -> None:
        """Export a key file, an evidence file or the ledger, and verify it offline."""
        result = self.run.cluster.run_program(kind, "export", *arguments, "--profile", identity.profile_file)
        if result.returncode == 0 or is_required:
            problem = result.stderr if result.returncode else self.run.cluster.verify_file(kind, result.stdout)
            if not self.run.cluster.is_stopped:
                self.run.record_expectation(
                    {"key": "C6", "evidence": "B3a", "ledger": "C5"}[kind],
                    f"keyforge-verify accepts the {kind} file {arguments}",
                    problem,
                )

    def send_file_export(self) -> None:
        tenant, verdicts = self.tenants.choose_tenant(), self.run.history.watched_verdicts
        if verdicts and random.random() < 0.2:
            self.verify_export(tenant.identity, "evidence", verdicts[-1].ledger_index)
        elif random.random() < 0.05 and not self.run.options.concurrency:
            self.verify_export(tenant.identity, "ledger")
        else:
            self.verify_export(tenant.identity, "key", tenant.choose_key().vault_id)
