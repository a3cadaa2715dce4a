"""Requests to sign, with the authorization and the approvals of docs/signing-protocol.md."""

import dataclasses
import os
import random
import time
from typing import NamedTuple

from formats.derivation import compute_taproot_tweak, derive_output_key
from formats.encoding import compute_digest, encode_base64, encode_bytes, encode_uint
from formats.records import ECDSA_PURPOSE, SCHNORR_PURPOSE
from formats.signatures import Signer
from history import Json, Key
from recording.tenants import Link, Tenant

AUTHORIZATION_DEFECTS = ["expired", "forged", "other_scheme"]
APPROVAL_DEFECTS = [
    "no_approval",
    "missing_approval",
    "repeated_approval",
    "forged_approval",
    "expired_approval",
    "foreign_approval",
]


class Approvals(NamedTuple):
    """Approvals that are signed at signing_time, and stay the same under every request ID and spending key."""

    approvers: list[Signer]
    salt: bytes
    expiry: int
    signing_time: float


@dataclasses.dataclass
class SignRequest:
    """defect names a deliberate error, for which the request must be refused."""

    tenant: Tenant
    key: Key
    link: Link
    message: bytes = dataclasses.field(default_factory=lambda: os.urandom(32))
    request_id: bytes = dataclasses.field(default_factory=lambda: os.urandom(16))
    merkle_root: bytes | None = None  # Selects a Taproot output key.
    path: list[int] = dataclasses.field(default_factory=list)  # Selects a child of an ECDSA key.
    defect: str = ""
    approvals: Approvals | None = None  # Otherwise each submission gets new ones.

    def compute_salt(self) -> bytes:
        if self.approvals:
            return self.approvals.salt
        return compute_digest("message-salt", self.tenant.salt, self.request_id)

    def list_visible_tweaks(self) -> list[bytes]:
        return (
            []
            if self.merkle_root is None
            else [compute_taproot_tweak(bytes.fromhex(self.key.public_key), self.merkle_root)]
        )

    def compute_hidden_tweak(self) -> bytes:
        return self.tenant.compute_path_tweak(self.key, self.path)

    def compute_message_digest(self, salt: bytes) -> bytes:
        if not self.path:
            return compute_digest("spending-message", salt, self.message)
        return compute_digest(
            "tweaked-spending-message",
            compute_digest("tweak-salt", salt, b"\1" + self.compute_hidden_tweak() + b"\0"),
            self.message,
        )

    def derive_verification_key(self) -> bytes:
        public_key = bytes.fromhex(self.key.public_key)
        if self.merkle_root is not None:
            return derive_output_key(public_key, self.merkle_root)
        if self.key.get_type() == "secp256k1":
            return public_key[1:]
        return self.tenant.derive_child_key(self.key, self.path)

    def choose_approvers(self) -> list[Signer]:
        """Return a minimal set that satisfies the policy, in random order."""
        if self.approvals:
            return self.approvals.approvers
        policy = self.link.policy
        keys = [*random.sample(sorted(policy.approvers), policy.quorum), *policy.required_approvers]
        return [self.tenant.signers[key] for key in random.sample(keys, len(keys))]

    def describe_request(self, approvers: list[Signer], salt: bytes) -> Json:
        """Return the request as the history stores it."""
        return {
            "public_key": self.key.public_key,
            "key_type": self.key.get_type(),
            "verification_key": self.derive_verification_key(),
            "message": self.message,
            "request_id": self.request_id.hex(),
            "signer": self.link.signer.public_key_hex,
            "approvers": [approver.public_key_hex for approver in approvers],
            "approval_id": f"{self.approvals.expiry} {salt.hex()}" if self.approvals else "",
            "approval_time": self.approvals.signing_time if self.approvals else 0,
            "policy_time": self.link.read_time if self.approvals else 0,
            "defect": self.defect,
            "message_digest": self.compute_message_digest(salt).hex(),
            "tweaks": tuple(tweak.hex() for tweak in self.list_visible_tweaks()),
        }

    def build_approvals(self, cluster_id: bytes, statement: bytes, approvers: list[Signer], expiry: int) -> Json:
        """statement is the authorization before its request ID. A defect affects the last of approvers."""
        if self.approvals:
            expiry = self.approvals.expiry
        if self.defect == "expired_approval":
            expiry -= 400_000
        leaf = compute_digest("approval-leaf", statement + bytes(16) + b"\0\0\0")
        epoch, fields = self.link.policy_epoch, [cluster_id, leaf, encode_uint(expiry)]
        digest = (
            compute_digest("epoch-approval", *fields, self.tenant.recovery_key.public_key, encode_uint(epoch))
            if epoch
            else compute_digest("spending-approval", *fields)
        )
        signatures = [approver.create_signature_field(digest) for approver in approvers]
        replacements = {
            "missing_approval": [],
            "repeated_approval": signatures[:-1][:1],
            "forged_approval": [approvers[-1].create_signature_field(digest[::-1])],
            "foreign_approval": [self.link.signer.create_signature_field(digest)],
        }
        signatures = signatures[:-1] + replacements.get(self.defect, signatures[-1:])
        return {"expiry_ms": expiry, "signatures": signatures} | ({"policy_epoch": epoch} if epoch else {})

    def build_body(self, cluster_id: bytes, approvers: list[Signer]) -> Json:
        """Return the body of Sign."""
        public_key, salt, tweaks = bytes.fromhex(self.key.public_key), self.compute_salt(), self.list_visible_tweaks()
        expiry = int(time.time() + (-5 if self.defect == "expired" else 300)) * 1000
        is_ecdsa = (self.key.scheme == "ecdsa") != (self.defect == "other_scheme")
        statement = (
            encode_uint(ECDSA_PURPOSE if is_ecdsa else SCHNORR_PURPOSE)
            + encode_bytes(public_key)
            + self.compute_message_digest(salt)
            + encode_uint(len(tweaks))
            + b"".join(tweak + b"\1" for tweak in tweaks)
        )
        digest = compute_digest(
            "spending-authorization", cluster_id, statement + self.request_id + encode_uint(expiry) + b"\0\0"
        )
        authorization = {
            "public_key": encode_base64(public_key),
            "tweaks": [{"value": encode_base64(tweak), "x_only": True} for tweak in tweaks],
            "request_id": encode_base64(self.request_id),
            "expiry_ms": expiry,
            "signature": self.link.signer.create_signature_field(digest[::-1] if self.defect == "forged" else digest),
        }
        body: Json = {
            "digest" if is_ecdsa else "message": encode_base64(self.message),
            "salt": encode_base64(salt),
            "authorization": authorization,
        }
        if self.path:
            body["hidden_tweaks"] = [{"value": encode_base64(self.compute_hidden_tweak())}]
        if approvers and self.defect != "no_approval":
            body["approvals"] = self.build_approvals(cluster_id, statement, approvers, expiry)
        return body

    def list_arguments(self) -> list[str]:
        """Return the arguments of `keyforge` that describe the message."""
        arguments = [
            "sign",
            self.key.vault_id,
            "--digest" if self.key.scheme == "ecdsa" else "--message",
            self.message.hex(),
        ]
        if self.merkle_root is not None:
            arguments.append("--taproot")
        if self.merkle_root:
            arguments += ["--merkle-root", self.merkle_root.hex()]
        if self.path:
            arguments += ["--path", "/".join(map(str, self.path))]
        return arguments
