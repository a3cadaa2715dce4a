"""The end of a run: without any fault, every procedure must complete, and every key must be usable."""

import collections
import json
import random
import time

from cluster.node import Node
from history import FAULT_EFFECT_SECONDS, MIN_FAULTLESS_KEY_COUNT, Json, Key, ShareExport
from recording.client import Identity
from recording.monitors import Archive, NodeMonitor, record_ledger
from recording.read_load import ReadLoad
from recording.signing_load import SigningLoad
from recording.threads import map_in_parallel

# The number of keys that each check selects, if there are more.
CHECKED_KEY_COUNT, SIGNING_KEY_COUNT, ECDSA_KEY_COUNT, SHARE_KEY_COUNT, FILE_KEY_COUNT = 400, 150, 2, 4, 15
RECOVERED_KEY_COUNT = 200
PROGRESS_TIMEOUT = 90


def sample_keys(keys: list[Key], count: int) -> list[Key]:
    return random.sample(keys, min(len(keys), count))


class Audit:
    def __init__(self, read_load: ReadLoad, signing_load: SigningLoad, monitor: NodeMonitor) -> None:
        self.run = read_load.run
        self.client = read_load.client
        self.tenants = read_load.tenants
        self.read_load = read_load
        self.signing_load = signing_load
        self.monitor = monitor
        self.operators = self.run.list_honest_operators()
        self.keys: list[tuple[Key, str]] = []

    def list_open_keys(self) -> list[Key]:
        return [key for key, state in self.keys if state == "open"]

    def describe_pending_work(self) -> str:
        """Return what the referee has yet to do, or "". Each reshare changes the text."""
        status = self.run.get_status()
        if not status:
            return "no leader"
        states = {
            operator["name"]: operator["state"].removeprefix("OPERATOR_STATE_") for operator in status["operators"]
        }
        progress = f"after {status['reshare_count']} reshares"
        honest_names = {node.name for node in self.operators}
        if pending := {
            name: state
            for name, state in states.items()
            if state == "RETIRING" or (name in honest_names and state != "ONLINE")
        }:
            return f"{progress}, operators are {pending}"
        if names := [name for name in sorted(honest_names) if len(self.monitor.epochs.get(name, ())) > 1]:
            return (
                f"{progress}, {names} keep an old epoch: {[problem['description'] for problem in status['problems']]}"
            )
        if status["open_session_count"] or status["repairs"]:
            return f"{progress}, sessions or repairs continue"
        previous_keys, self.keys = (
            self.keys,
            [key for tenant in self.tenants.values() for key in self.read_load.list_keys(tenant)],
        )
        if vault_ids := [
            key.vault_id
            for key, state in self.keys
            if state == "closing"
            or (state == "open" and any(states[name] in ("RETIRED", "EJECTED") for name in key.committee))
        ]:
            return f"{progress}, {vault_ids[:9]} are closing, or have a retired or ejected member"
        return "" if self.keys == previous_keys else f"{progress}, the keys change"

    def wait_for_repairs(self) -> None:
        previous_work, deadline = "", 0.0
        while work := self.describe_pending_work():
            if work.partition(",")[0] != previous_work.partition(",")[0]:
                previous_work, deadline = work, time.monotonic() + PROGRESS_TIMEOUT
            elif time.monotonic() > deadline:
                break
            time.sleep(0.5)
        self.run.record_expectation(
            "L9", f"repairs, retirements, erasures and closings complete, without a pause of {PROGRESS_TIMEOUT} s", work
        )

    def list_unsettled_operators(self) -> list[Json]:
        seat_counts = collections.Counter(name for key in self.list_open_keys() for name in key.committee)

        def get_problem(node: Node) -> Json:
            status = json.loads(
                self.run.cluster.run_program("operator", "status", "--config", node.config_file, "--json").stdout
                or "{}"
            )
            if (
                status.get("ready")
                and status["share_count"] >= seat_counts[node.name]
                and not any(map(status.get, ("lost_share_count", "recovering_share_count", "forks")))
            ):
                return {}
            return {
                "name": node.name,
                "seat_count": seat_counts[node.name],
                **{field: value for field, value in status.items() if field.endswith(("count", "ready", "forks"))},
            }

        return list(filter(None, map_in_parallel(get_problem, self.operators)))

    def use_keys(self) -> None:
        vault_load, open_keys = self.read_load.vault_load, self.list_open_keys()
        known_vaults = {(key.tenant, key.vault_id) for key, _ in self.keys}
        missing_vaults = {
            request[:2]: request
            for request in vault_load.requested_vaults
            if (request[0].name, request[1]) not in known_vaults
        }
        map_in_parallel(lambda request: vault_load.create_key(*request), missing_vaults.values())
        last_fault_end = max((fault.end for fault in self.run.history.faults), default=0)
        time.sleep(min(max(last_fault_end + FAULT_EFFECT_SECONDS - time.time(), 0), FAULT_EFFECT_SECONDS))
        for index in range(MIN_FAULTLESS_KEY_COUNT):
            vault_load.create_key(self.tenants["tenant-5"], f"faultless-{index}", "ed25519")
        for tenant in self.tenants.values():
            self.client.retry_call(tenant.read_credentials)
        for scheme, count, thread_count in (("schnorr", SIGNING_KEY_COUNT, 4), ("ecdsa", ECDSA_KEY_COUNT, 1)):
            keys = sample_keys(
                [key for key in open_keys if key.scheme == scheme and self.tenants[key.tenant].link], count
            )
            map_in_parallel(
                lambda key: self.signing_load.sign_with_api(
                    self.signing_load.create_request(key), 240, may_abandon=False
                ),
                keys,
                thread_count,
            )
        map_in_parallel(
            lambda key: self.client.retry_call(
                lambda: self.client.call_api(
                    self.tenants[key.tenant].identity, "check", "CheckKey", {"vault_id": key.vault_id}, timeout=15
                )
            ),
            sample_keys(open_keys, CHECKED_KEY_COUNT),
        )

    def export_shares_and_files(self) -> None:
        share_keys = sample_keys(self.list_open_keys(), SHARE_KEY_COUNT)
        map_in_parallel(self.read_load.authorize_export, share_keys)
        map_in_parallel(
            lambda seat: self.read_load.export_share(*seat, is_required=True),
            [(key, node) for key in share_keys for node in self.operators if node.name in key.committee],
        )
        map_in_parallel(
            lambda key: self.read_load.verify_export(
                self.tenants[key.tenant].identity, "key", key.vault_id, is_required=True
            ),
            sample_keys([key for key, _ in self.keys], FILE_KEY_COUNT),
        )
        for verdict in (
            self.client.call_cli(self.run.observer, "verdicts", {}, "verdict", "list", list_field="verdicts").verdicts
            or ()
        ):
            self.read_load.verify_export(self.run.observer, "evidence", verdict.ledger_index, is_required=True)

    def recover_shares(self) -> None:
        """Derive one operator's shares from its key file and a ledger export."""
        cluster, node, start = self.run.cluster, random.choice(self.operators), time.time()
        path = cluster.directory / "recovery-data.jsonl"
        result = cluster.run_program("ledger", "export", "--recovery-data", "--profile", self.run.observer.profile_file)
        if result.returncode == 0:
            path.write_text(result.stdout)
            result = cluster.run_program(
                "share", "recover", path, "--key-file", node.key_file, "--genesis", cluster.genesis_file, "--json"
            )
        if not self.run.record_expectation("L8", "`share recover` succeeds", result.returncode and result.stderr):
            return
        shares = {share["public_key"]: share for share in map(json.loads, result.stdout.splitlines())}
        for key in sample_keys(
            [key for key in self.list_open_keys() if node.name in key.committee], RECOVERED_KEY_COUNT
        ):
            share = shares.get(key.public_key, {})
            self.run.history.share_exports.append(
                ShareExport(key, node.name, start, time.time(), 0 if share else 4, "`share recover`", share, True, True)
            )

    def record_ledgers(self, archive: Archive) -> None:
        export = ""

        def export_ledger(node: Node) -> None:
            def get_error() -> str:
                nonlocal export
                error, export = record_ledger(self.run, node)
                return error

            self.run.expect_condition("K3", f"{node.name} exports its ledger", get_error, 30)

        archive.disable_process()
        for node in self.run.cluster.replicas:
            export_ledger(node)
        if not export:
            return
        archive.record_content(bytes.fromhex(json.loads(export.split("\n", 2)[1])["entry"]))
        self.run.record_expectation(
            "C5", "keyforge-verify accepts the ledger", self.run.cluster.verify_file("ledger", export)
        )
        self.run.record_expectation(
            "C1",
            "the ledger holds no vault ID",
            [name for name in ("first-ed25519", "first-ecdsa", "Vault-1") if name.encode().hex() in export],
        )
        # The evidence against a signer publishes one message.
        published_count = len(
            {request.message for request in self.signing_load.sent_requests[:40] if request.message.hex() in export}
        )
        self.run.record_expectation(
            "S12",
            "the ledger holds no message, except in evidence",
            published_count > len(self.run.history.watched_verdicts) and published_count,
        )

    def verify_archive(self, archive: Archive) -> None:
        cluster = self.run.cluster
        result = cluster.run_program(
            "referee", "verify-backup", archive.directory, "--config", cluster.replicas[0].config_file
        )
        self.run.record_expectation("D1", "`verify-backup` accepts the archive", result.returncode and result.stderr)

    def export_history(self, archive: Archive, administrator: Identity) -> None:
        """Export the ledger with the originals of its pruned entries."""
        cluster = self.run.cluster
        result = cluster.run_program(
            "ledger", "export", "--archive", archive.directory, "--profile", administrator.profile_file
        )
        self.run.record_expectation(
            "L13",
            "`ledger export --archive` is valid, and has no stub",
            (result.returncode and result.stderr)
            or ('"pruned":' in result.stdout and "a stub")
            or cluster.verify_file("ledger", result.stdout),
        )

    def audit_cluster(self, archive: Archive, administrator: Identity) -> None:
        cluster, history = self.run.cluster, self.run.history
        self.run.wait_for_readiness(
            [*cluster.replicas, *cluster.workers, *cluster.coordinators, *self.operators], "the last fault"
        )
        self.run.cheaters.stop_cheating()
        self.wait_for_repairs()
        self.run.expect_condition(
            "O1", "every honest operator is ready, and stores all its shares", self.list_unsettled_operators, 60, 1
        )
        self.run.write_note(f"final audit of {len(self.keys)} keys")
        history.audit_start = time.time()
        self.use_keys()
        self.export_shares_and_files()
        self.recover_shares()
        history.audit_end = time.time()
        self.record_ledgers(archive)
        self.verify_archive(archive)
        self.export_history(archive, administrator)
