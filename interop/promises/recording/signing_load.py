"""Signatures of both schemes, their approvals, and the changes of spending keys."""

import dataclasses
import json
import os
import random
import threading
import time

from formats.encoding import compute_digest, encode_base64, encode_bytes, encode_uint
from formats.records import NO_POLICY, Policy
from formats.signatures import Signer
from history import Call, Json, Key
from recording.run import Run
from recording.sign_request import APPROVAL_DEFECTS, AUTHORIZATION_DEFECTS, SignRequest
from recording.tenants import Link, Tenant, Tenants
from recording.threads import Loop


class SigningLoad:
    def __init__(self, run: Run, tenants: Tenants) -> None:
        self.run = run
        self.client = run.client
        self.tenants = tenants
        self.cluster_id = bytes.fromhex(run.history.genesis["cluster_id"])
        self.sent_requests: list[SignRequest] = []
        self.has_canceled_enrollment = False
        self.policy_lock = threading.Lock()  # Its holder may replace the link of the tenant with approvers.

    def list_loops(self) -> list[Loop]:
        return [
            Loop(lambda: self.send_signature("schnorr"), 0.7, 3),
            Loop(lambda: self.send_signature("ecdsa"), 2),
            Loop(self.send_repeated_signature, 1.5, 2),
            Loop(self.send_invalid_signature, 0.5),
            Loop(self.send_replacement, 6),
            Loop(self.advance_late_enrollment, 2),
        ]

    def sign_with_api(self, request: SignRequest, timeout: float = 40, may_abandon: bool = True) -> Call:
        approvers = request.choose_approvers()
        body, description = (
            request.build_body(self.cluster_id, approvers),
            request.describe_request(approvers, request.compute_salt()),
        )
        timeouts = [30, 30, 30, 0.03] if may_abandon else [30]
        return self.client.retry_call(
            lambda: self.client.call_api(
                request.tenant.identity, "sign", "Sign", body, description, random.choice(timeouts)
            ),
            timeout,
        )

    def sign_with_cli(self, request: SignRequest) -> None:
        """With approvers, pass a request file around. `signature submit` then selects the request ID."""
        identity, approvers, cluster = request.tenant.identity, request.choose_approvers(), self.run.cluster
        key_flags = ["--spending-key", request.link.signer.path]
        if not approvers:
            self.client.call_cli(
                identity,
                "sign",
                request.describe_request([], request.compute_salt()),
                *request.list_arguments(),
                *key_flags,
                "--request-id",
                request.request_id.hex(),
            )
            return
        path = cluster.directory / f"request-{time.monotonic_ns()}.json"
        if cluster.run_program(
            *request.list_arguments(), "--output", path, "--profile", identity.profile_file, "--timeout", "10s"
        ).returncode:
            return
        approvers = [
            approver
            for approver in approvers
            if random.random() < 0.9
            and cluster.run_program("signature", "approve", path, "--approver-key", approver.path, "--yes").returncode
            == 0
        ]
        salt = compute_digest("input-salt", bytes.fromhex(json.loads(path.read_text())["salt"]), bytes(4))
        self.client.call_cli(
            identity,
            "sign",
            request.describe_request(approvers, salt) | {"request_id": ""},
            "signature",
            "submit",
            path,
            *key_flags,
        )

    def send_request(self, request: SignRequest) -> None:
        if random.random() < 0.2:
            self.sign_with_cli(request)
        else:
            self.sign_with_api(request)

    def create_request(self, key: Key) -> SignRequest:
        tenant = self.tenants[key.tenant]
        request = SignRequest(tenant, key, tenant.link or Link(tenant.first_key))
        if key.scheme == "ecdsa":
            request.path = random.choice([[], [0, random.randrange(1000)]])
        else:
            request.message = os.urandom(random.choice([32, 32, 700]))
        if key.get_type() == "secp256k1":
            request.merkle_root = random.choice([None, b"", os.urandom(32)])
        return request

    def send_signature(self, scheme: str) -> None:
        tenant = self.tenants.choose_tenant(
            lambda tenant: tenant.link and (scheme == "schnorr" or "ecdsa" in tenant.list_key_types())
        )
        request = self.create_request(tenant.choose_key(lambda key: key.scheme == scheme))
        if scheme == "schnorr" or random.random() < 0.3:  # ECDSA costs 35 times as much.
            self.sent_requests.append(request)
        self.send_request(request)

    def send_repeated_signature(self) -> None:
        """Repeat a request ID that may still be in flight: with the same request, another message or another vault."""
        if not self.sent_requests:
            return
        request, choice = random.choice(self.sent_requests[-random.choice([1, 3, 60]) :]), random.random()
        if choice < 0.2:
            request = dataclasses.replace(request, message=os.urandom(32))
        elif choice < 0.3:
            request = dataclasses.replace(
                self.create_request(request.tenant.choose_key()), request_id=request.request_id
            )
        self.send_request(dataclasses.replace(request, link=request.tenant.link or request.link))

    def send_invalid_signature(self) -> None:
        """Send a defective request, one for another tenant's key, or one by a key that is not the spending key."""
        tenant, choice = self.tenants.choose_tenant(lambda tenant: tenant.salt), random.random()
        request = SignRequest(tenant, tenant.choose_key(), tenant.link or Link(tenant.first_key))
        if request.link.policy != NO_POLICY and choice < 0.7:
            request.defect = random.choice(APPROVAL_DEFECTS)
        elif (choice := random.random()) < 0.45:
            request.defect = random.choice(AUTHORIZATION_DEFECTS)
        elif choice < 0.6:
            request.key = self.tenants.choose_tenant(lambda other: other is not tenant).choose_key()
        else:
            request.link = random.choice(
                [*tenant.links[-3:-1], Link(tenant.identity.signer), Link(tenant.recovery_key)]
            )
        self.sign_with_api(request, timeout=0)

    def enroll_key(self, tenant: Tenant, signer: Signer, policy: Policy | None = None) -> Call:
        """Without policy, the tenant keeps its approvers."""
        flags: list[object] = ["--no-approvers"] if policy == NO_POLICY else []
        if policy and policy != NO_POLICY:
            flags += [f"--approver={tenant.signers[key].public_path}" for key in policy.approvers]
            flags += [f"--required-approver={tenant.signers[key].public_path}" for key in policy.required_approvers]
            flags += ["--quorum", policy.quorum]
        request = {
            "spending_key": signer.public_key_hex,
            "signer": tenant.recovery_key.public_key_hex,
            "policy": policy,
        }
        call = self.client.call_cli(
            tenant.identity,
            "enroll",
            request,
            "spending-key",
            "enroll",
            signer.path,
            "--recovery-key",
            tenant.recovery_key.path,
            *flags,
        )
        tenant.read_credentials()
        return call

    def draw_policy(self, tenant: Tenant) -> Policy:
        keys = [approver.public_key_hex for approver in random.sample(tenant.approvers, 4)]
        return Policy(random.choice([1, 2]), frozenset(keys[:3]), frozenset(keys[3:] if random.random() < 0.5 else []))

    def build_replacement(self, tenant: Tenant, signer: Signer, call: Call) -> tuple[Json, Json]:
        """Return the body of ReplaceSpendingKey after the status in call, and the request as the history stores it."""
        sequence, spending_key = int(time.time() * 1000), tenant.create_signer().public_key
        root = compute_digest(
            "credential-root",
            self.cluster_id,
            encode_bytes(tenant.name.encode())
            + encode_bytes(tenant.links[0].signer.public_key)
            + encode_bytes(tenant.recovery_key.public_key),
        )
        digest = compute_digest("credential-link", root, encode_uint(sequence), spending_key)
        body = {
            "sequence": sequence,
            "spending_key": encode_base64(spending_key),
            "signature": signer.sign_digest(digest),
        }
        if call.credentials and call.details.get("binding_branch"):
            predecessor = compute_digest(
                "credential-link",
                root,
                encode_uint(int(call.details.get("link_sequence", 0))),
                bytes.fromhex(call.credentials.active_key),
            )
            body["binding_signature"] = signer.sign_digest(
                compute_digest("link-binding", digest, predecessor, bytes.fromhex(call.details["binding_branch"]))
            )
        return body, {
            "sequence": sequence,
            "spending_key": spending_key.hex(),
            "signer": signer.public_key_hex,
            "policy": NO_POLICY,
        }

    def send_replacement(self) -> None:
        """Replace a spending key or the approvers, also with a revoked certificate or with the wrong key."""
        tenant, choice = self.tenants.choose_tenant(lambda tenant: tenant.link), random.random()
        if tenant.approvers:
            policy = random.choices([None, self.draw_policy(tenant), NO_POLICY], [4, 5, 1])[0]
            with self.policy_lock:
                self.enroll_key(tenant, tenant.create_signer(), policy)
        elif choice < 0.4:
            self.enroll_key(tenant, tenant.create_signer())
        elif (call := tenant.read_credentials()).credentials:
            identity = random.choice([tenant.identity, *tenant.revoked_identities[-1:]])
            body, request = self.build_replacement(
                tenant, tenant.recovery_key if choice < 0.8 else tenant.links[-1].signer, call
            )
            self.client.retry_call(
                lambda: self.client.call_api(identity, "replace", "ReplaceSpendingKey", body, request)
            )
            tenant.read_credentials()

    def advance_late_enrollment(self) -> None:
        """Start the enrollment of a tenant that has vaults, cancel it once, and repeat it until a key is active."""
        tenant = self.tenants["tenant-3"]
        credentials = None if tenant.link else tenant.read_credentials().credentials
        if not credentials or credentials.active_key:
            return
        if not credentials.pending_key:
            self.enroll_key(tenant, tenant.create_signer())
        elif not self.has_canceled_enrollment:
            self.has_canceled_enrollment = True
            self.client.call_cli(tenant.identity, "cancel", {}, "spending-key", "cancel")
