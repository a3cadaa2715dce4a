"""The last resort of docs/disaster-recovery.md, after the final audit.

It loses acknowledged records, so its calls cannot be checked against one ledger. They go to a separate history, and
each step has its own expectation.
"""

import contextlib
import dataclasses
import json
import pathlib
import time

from checking.signatures import verify_signature
from cluster.cluster import start_nodes
from cluster.node import Node
from formats.curves import CURVES
from history import RETRYABLE_CODES, Call, History, Json, Key
from recording.audit import Audit, sample_keys
from recording.client import Identity
from recording.disasters import Disasters
from recording.monitors import record_ledger
from recording.sign_request import SignRequest
from recording.tenants import Link, Tenant
from recording.threads import AbortedRunError, Loop, map_in_parallel

LOST_SECONDS = 8
PROPAGATION_SECONDS = 7  # docs/disaster-recovery.md, Limits: a create waits for the shares of only 21 members.
RESCUED_KEY_COUNT = 4
SIGNING_KEY_COUNT = 40


class LastResort:
    def __init__(self, disasters: Disasters, audit: Audit) -> None:
        self.run = disasters.run
        self.cluster = disasters.cluster
        self.client = audit.client
        self.tenants = audit.tenants
        self.disasters = disasters
        self.administration = disasters.administration
        self.archive = disasters.archive
        self.audit = audit
        self.signing_load = audit.signing_load
        self.vault_load = audit.read_load.vault_load
        self.generator = self.run.create_generator("last_resort")

    def expect_nothing(self, description: str, problem: object) -> None:
        self.run.record_expectation("D9", f"after the last resort, {description}", problem)

    def run_command(self, identity: Identity, *arguments: object, expected_status: int = 0) -> list[Json]:
        """Return the printed objects. The run ends unless the command has expected_status."""
        result = self.cluster.run_program(*arguments, "--profile", identity.profile_file, "--json", "--timeout", "90s")
        if not self.run.record_expectation(
            "D9",
            f"`{arguments[0]} {arguments[1]}` of {identity.name} exits with status {expected_status}",
            result.returncode != expected_status and f"status {result.returncode}: {result.stderr[-700:]}",
        ):
            raise AbortedRunError
        return list(map(json.loads, result.stdout.splitlines()))

    def extend_archive(self) -> None:
        self.disasters.run_step("D9", *self.archive.list_arguments())

    def list_keys(self) -> dict[str, tuple[Key, str]]:
        """Return each vault's key and state, by public key."""
        return {
            key.public_key: (key, state)
            for tenant in self.tenants.values()
            for key, state in self.audit.read_load.list_keys(tenant)
        }

    def get_key_file(self, tenant: Tenant) -> pathlib.Path:
        return self.cluster.directory / f"{tenant.name}-keys.json"

    def commit_lost_records(self) -> None:
        """Run the load and procedures without an archive, and have each tenant keep its list of keys."""
        administration = self.administration
        administration.commands.clear()
        load = self.run.start_loops(
            *self.vault_load.list_loops(), *self.signing_load.list_loops(), Loop(self.signing_load.send_replacement, 2)
        )
        procedures = [administration.rotate_certificate, administration.replace_operators, administration.rotate_pool]
        for run_procedure in self.generator.sample(procedures, 2):
            time.sleep(self.generator.uniform(0, LOST_SECONDS / 2))
            run_procedure()
        self.cluster.sync_disk()
        time.sleep(LOST_SECONDS / 2)
        for tenant in self.tenants.values():
            self.vault_load.create_key(tenant, "lost", self.generator.choice(tenant.list_key_types()))
        load.stop_loops()
        time.sleep(PROPAGATION_SECONDS)
        for tenant in self.tenants.values():
            self.client.retry_call(tenant.read_credentials)
            keys = self.run_command(tenant.identity, "key", "list")
            self.get_key_file(tenant).write_text("".join(json.dumps(key) + "\n" for key in keys))

    def destroy_and_recover(self, has_old_disks: bool) -> None:
        """Every node is killed, and loses its replica's disk or its witness store.

        With has_old_disks, the replicas first run on their snapshots, which the empty stores must not confirm.
        """
        cluster, administrator = self.cluster, self.administration.administrator
        nodes = [node for node in cluster.list_nodes() if node.process]
        self.run.record_fault("last_resort", nodes)
        cluster.cut_power(nodes)
        for node in cluster.operators:
            node.delete_witness_store()
        start_nodes(node for node in nodes if node.role != "referee")
        if has_old_disks:
            self.disasters.run_old_disks()
        for node in cluster.replicas:
            node.replace_disk()
        result = cluster.run_program(
            *("referee", "restore", self.archive.directory, "--fence", self.disasters.sign_fence()),
            *("--config", self.generator.choice(cluster.replicas).config_file),
        )
        self.run.record_expectation(
            "D5", "a restore without witness stores refuses", result.returncode != 1 and result.stdout + result.stderr
        )
        self.disasters.start_waiting_replicas()
        self.disasters.recover_referee("D9", "--accept-loss")
        self.run.wait_for_readiness(cluster.replicas, "the last resort", "D9")
        self.run_command(self.run.observer, "key", "reconcile", "--accept-loss")
        # The first administrator is also a tenant, for which this fails after it has reset the checkpoint.
        cluster.run_program("key", "reconcile", "--accept-loss", "--profile", administrator.profile_file)
        if approver := self.administration.approver:
            self.run_command(approver, "key", "reconcile", "--accept-loss")
        for command, arguments in list(self.administration.commands):
            self.expect_nothing(
                f"`admin {command}` can be repeated", not self.administration.run_command(command, *arguments)
            )
        if self.generator.random() < 0.5:  # A new archive has stubs for the pruned entries.
            self.archive.directory = cluster.directory / "second-archive"
        self.extend_archive()

    def reset_operators(self) -> None:
        def get_problem(node: Node) -> str:
            arguments = "--config", node.config_file
            status = json.loads(self.cluster.run_program("operator", "status", *arguments, "--json").stdout or "{}")
            if status.get("needs_reset") and not status["recovering_share_count"]:
                self.cluster.run_program("operator", "reset", *arguments)
            is_ready = status.get("ready") or status.get("membership") in ("retired", "ejected")
            return "" if is_ready else f"{node.name}: {status.get('reason')}"

        operators = [node for node in self.cluster.operators if node.process]
        if not self.run.expect_condition(
            "D9",
            "the operators are ready after their resets",
            lambda: list(filter(None, map_in_parallel(get_problem, operators))),
        ):
            raise AbortedRunError

    def sign_message(self, key: Key, link: Link | None = None, timeout: float = 240) -> Call:
        request = self.signing_load.create_request(key)
        request = dataclasses.replace(request, link=link or request.link)
        return self.signing_load.sign_with_api(request, timeout, may_abandon=False)

    def sign_once_per_tenant(self, signing_keys: list[Key]) -> list[SignRequest]:
        keys = {key.tenant: key for key in signing_keys if key.scheme == "schnorr"}
        requests = list(map(self.signing_load.create_request, keys.values()))
        calls = list(map(self.send_request, requests))
        self.run.record_expectation(
            "S14", "each enrolled tenant signs", [call.message for call in calls if call.code != "ok"]
        )
        return requests

    def send_request(self, request: SignRequest) -> Call:
        """Authorize request with its tenant's current spending key."""
        request = dataclasses.replace(request, link=request.tenant.link or request.link)
        return self.signing_load.sign_with_api(request, 240, may_abandon=False)

    def check_request_ids(self, kept_requests: list[SignRequest], lost_requests: list[SignRequest]) -> None:
        """The referee also refuses a kept ID that has expired, or whose spending key has been replaced."""
        for call in map(self.send_request, kept_requests):
            self.run.write_note(f"a kept request ID of {call.tenant}: {call.code} {call.message}")
            self.run.record_expectation(
                "D13",
                f"a request ID of {call.tenant} that the last resort has kept is refused",
                (call.code != "failed_precondition" or "use a new request ID" not in call.message)
                and f"{call.code} {call.message}",
            )
        for call in map(self.send_request, lost_requests):
            self.run.record_expectation(
                "D13",
                f"a request ID of {call.tenant} that the last resort has lost signs again",
                (call.code != "ok" or not verify_signature(call)) and f"{call.code} {call.message}",
            )

    def check_suspension(self, tenant: Tenant, signing_keys: list[Key]) -> None:
        calls = [self.vault_load.create_key(tenant, "lost", "ed25519")]
        calls += [self.sign_message(key, timeout=20) for key in signing_keys[:1]]
        self.expect_nothing(
            f"the suspended {tenant.name} neither creates nor signs",
            [f"{call.operation}: {call.code} {call.message}" for call in calls if call.code != "failed_precondition"],
        )

    def accept_loss(self, tenant: Tenant, lost_keys: list[Key]) -> None:
        differences = self.run_command(
            tenant.identity, "key", "reconcile", self.get_key_file(tenant), expected_status=1
        )
        self.expect_nothing(
            f"`key reconcile` reports exactly the lost keys of {tenant.name}",
            {row["public_key"] for row in differences if row["difference"] == "lost"}
            ^ {key.public_key for key in lost_keys if key.tenant == tenant.name},
        )
        self.resume_tenant(tenant)

    def resume_tenant(self, tenant: Tenant) -> None:
        if not tenant.link:
            self.expect_nothing(
                "`admin resume-tenant` succeeds", not self.administration.run_command("resume-tenant", tenant.name)
            )
        flags = ["--recovery-key", tenant.recovery_key.path] if tenant.link else []
        self.run_command(tenant.identity, "key", "reconcile", self.get_key_file(tenant), "--accept-loss", *flags)

    def check_links(self, tenant: Tenant, expected: Link, signing_keys: list[Key]) -> None:
        self.client.retry_call(tenant.read_credentials)
        self.expect_nothing(f"{tenant.name} has its latest spending key and approvers", tenant.link != expected)
        self.expect_nothing(
            f"no replaced spending key of {tenant.name} signs",
            [
                f"{call.code} {call.message}"
                for link in tenant.links[-4:]
                for key in signing_keys[:1]
                if link.signer != expected.signer
                and (call := self.sign_message(key, link, 20)).code in {"ok", *RETRYABLE_CODES}
            ],
        )

    def replace_key(self, key: Key) -> None:
        """The new key's session has the ID of the lost one, and often the same dealers."""
        call = self.vault_load.create_key(self.tenants[key.tenant], key.vault_id, key.get_type(), uses_cli=True)
        self.expect_nothing(
            f"the vault of {key} gets another key",
            call.message if call.code != "ok" else call.keys[0][0].public_key == key.public_key,
        )

    def rescue_key(self, key: Key) -> None:
        """Follow "Moving the funds of a lost key", and check the private key."""
        tenant, flags = self.tenants[key.tenant], list[str]()
        if key.is_pinned:
            grant = self.run_command(
                tenant.identity,
                *("spending-key", "authorize-export", key.vault_id, "--public-key", key.public_key),
                *("--recovery-key", tenant.recovery_key.path, "--unconfirmed-chains"),
            )[0]["grant"]
            flags = ["--grant", grant]
        directory = self.cluster.directory / f"shares-{time.monotonic_ns()}"
        directory.mkdir()

        def export_share(node: Node) -> str:
            result = self.cluster.run_program(
                "share", "export", key.public_key, "--config", node.config_file, "--json", *flags
            )
            if result.returncode == 0:
                (directory / f"{node.name}.json").write_text(result.stdout)
            return f"{node.name}: {result.stderr}" if result.returncode else ""

        errors = map_in_parallel(export_share, [node for node in self.audit.operators if node.name in key.committee])
        self.expect_nothing(f"every honest holder exports its share of {key}", list(filter(None, errors)))
        path = directory / "private-key"
        result = self.cluster.run_program("share", "combine", *directory.glob("*.json"), "--output", path)
        self.expect_nothing(f"the shares of {key} combine", result.returncode and result.stderr)
        if result.returncode == 0:
            curve = CURVES[key.curve]
            scalar = curve.decode_scalar(bytes.fromhex(json.loads(path.read_text())["private_key"]))
            self.expect_nothing(
                f"the combined shares are the private key of {key}",
                curve.encode_point(curve.multiply_generator(scalar)).hex() != key.public_key,
            )

    def check_signatures(self, signing_keys: list[Key]) -> None:
        keys = sample_keys([key for key in signing_keys if key.scheme == "schnorr"], SIGNING_KEY_COUNT)
        keys += sample_keys([key for key in signing_keys if key.scheme == "ecdsa"], 1)
        self.expect_nothing(
            "the open keys of the backup sign",
            [
                f"{key}: {call.code} {call.message}"
                for key, call in zip(keys, map_in_parallel(self.sign_message, keys), strict=True)
                if call.code != "ok" or not verify_signature(call)
            ],
        )

    def repeat_last_resort(self) -> None:
        """Lose a rotation of the pool with its reshares, so that the operators are reset a second time."""
        self.extend_archive()
        self.administration.rotate_pool()
        time.sleep(self.generator.uniform(1, LOST_SECONDS))
        self.administration.commands.clear()
        self.destroy_and_recover(has_old_disks=False)
        self.reset_operators()
        for tenant in self.tenants.values():
            self.resume_tenant(tenant)

    def run_steps(self) -> None:
        saved_keys = self.list_keys()
        signing_keys = [key for key, state in saved_keys.values() if state == "open" and self.tenants[key.tenant].link]
        kept_requests = self.sign_once_per_tenant(signing_keys)
        self.extend_archive()
        lost_requests = self.sign_once_per_tenant(signing_keys)
        enrolled_tenants = [tenant for tenant in self.tenants.values() if tenant.link]
        self.disasters.take_snapshots()
        self.commit_lost_records()
        for tenant in set(self.tenants.values()) - set(enrolled_tenants):  # Its enrollment may be lost.
            tenant.link = None
        links = {tenant: tenant.link for tenant in self.tenants.values() if tenant.link}
        lost_keys = [key for public_key, (key, _) in self.list_keys().items() if public_key not in saved_keys]
        self.destroy_and_recover(has_old_disks=True)
        self.reset_operators()
        self.audit.operators = self.run.list_honest_operators()
        self.expect_nothing(
            "the ledger has the vaults of the backup, in their states",
            {(key.public_key, state) for key, state in self.list_keys().values()}
            ^ {(key.public_key, state) for key, state in saved_keys.values()},
        )
        for tenant in self.tenants.values():
            own_keys = [key for key in signing_keys if key.tenant == tenant.name and key.scheme == "schnorr"]
            self.check_suspension(tenant, own_keys)
            self.accept_loss(tenant, lost_keys)
            if tenant in links:
                self.check_links(tenant, links[tenant], own_keys)
        self.check_request_ids(kept_requests, lost_requests)
        replaced_keys = [key for key in lost_keys if key.vault_id == "lost"]
        other_keys = [key for key in lost_keys if key.vault_id != "lost" and key.tenant != "tenant-3"]
        lost_keys = replaced_keys + sample_keys(other_keys, RESCUED_KEY_COUNT)
        self.rescue_key(self.generator.choice(lost_keys))
        map_in_parallel(self.replace_key, replaced_keys)
        self.check_signatures(signing_keys)
        # The shares of lost keys must outlast the erasure of their epochs, and a further recovery.
        self.archive.is_enabled = True
        archive_loop = self.run.start_loops(Loop(self.archive.supervise_process, 0.3))
        self.administration.rotate_pool()
        time.sleep(self.generator.uniform(0, 5))
        self.disasters.run_disaster("following_archive")
        self.audit.wait_for_repairs()
        archive_loop.stop_loops()
        self.archive.disable_process()
        self.check_signatures(signing_keys)
        self.rescue_key(self.generator.choice(lost_keys))
        self.repeat_last_resort()
        self.check_signatures(signing_keys)
        for key in lost_keys:
            self.rescue_key(key)
        error, export = record_ledger(self.run, self.generator.choice(self.cluster.replicas))
        self.expect_nothing("keyforge-verify accepts the ledger", error or self.cluster.verify_file("ledger", export))
        self.audit.verify_archive(self.archive)

    def run_last_resort(self) -> None:
        history = self.run.history
        self.run.history = self.client.history = History(history.genesis, expectations=history.expectations)
        try:
            with contextlib.suppress(AbortedRunError):
                self.run_steps()
        finally:
            self.run.history = self.client.history = history
