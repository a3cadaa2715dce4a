"""Requests that create, reshare, close and reopen vaults. Each `send_` method makes one, with a client's retries."""

import itertools
import os
import random
import time

from formats.encoding import compute_digest, encode_base64, encode_bytes, encode_uint
from formats.signatures import Signer
from history import Call, Json, Key, Vault
from recording.client import Identity
from recording.run import Run
from recording.tenants import Tenant, Tenants
from recording.threads import Loop, map_in_parallel

CREATE_TIMEOUT = 28  # A replica answers within 25 s.
ABANDON_TIMEOUT = 0.05  # The client gives up while its session runs.


class VaultLoad:
    def __init__(self, run: Run, tenants: Tenants) -> None:
        self.run = run
        self.client = run.client
        self.tenants = tenants
        self.cluster_id = bytes.fromhex(run.history.genesis["cluster_id"])
        self.vault_numbers = itertools.count()
        self.requested_vaults: list[tuple[Tenant, str, str]] = []

    def list_loops(self) -> list[Loop]:
        return [
            Loop(self.send_create, 1.6, 3),
            Loop(self.send_create_race, 2),
            Loop(self.send_bulk_create, 10),
            Loop(self.send_reshare, 1.5, 2),
            Loop(self.send_closing, 1.6, 2),
            Loop(self.send_reopening, 0.2, 2),
        ]

    def create_vault_id(self) -> str:
        """Tenants share IDs, and the prefixes spread new IDs over the byte order."""
        return f"{random.choice(['a', 'Vault', 'm/1', 'z', 'é'])}-{next(self.vault_numbers) // 2}"

    def create_key(
        self, tenant: Tenant, vault_id: str, key_type: str, uses_cli: bool = False, timeout: float = CREATE_TIMEOUT
    ) -> Call:
        self.requested_vaults.append((tenant, vault_id, key_type))
        curve, scheme = ("secp256k1", "ecdsa") if key_type == "ecdsa" else (key_type, "schnorr")
        request = {"vault_id": vault_id, "curve": curve, "scheme": scheme}
        # The previous release has no schemes.
        options = {"curve": curve} if self.run.cluster.previous_directory else {"curve": curve, "scheme": scheme}
        if uses_cli:
            flags = [f"--{name}={value}" for name, value in options.items()]
            return self.client.call_cli(tenant.identity, "create", request, "key", "create", vault_id, *flags)
        body = {"vault_id": vault_id} | options
        return self.client.retry_call(
            lambda: self.client.call_api(tenant.identity, "create", "CreateKey", body, request, timeout)
        )

    def send_create(self) -> None:
        tenant = self.tenants.choose_tenant()
        if random.random() < 0.2:
            self.create_key(*random.choice(self.requested_vaults[-30:]), uses_cli=random.random() < 0.5)
        else:
            self.create_key(
                tenant,
                self.create_vault_id(),
                random.choice(tenant.list_key_types()),
                random.random() < 0.25,
                ABANDON_TIMEOUT if random.random() < 0.25 else CREATE_TIMEOUT,
            )

    def send_closed_loop_create(self) -> None:
        self.create_key(self.tenants["tenant-5"], f"loop-{next(self.vault_numbers)}", "ed25519")

    def send_create_race(self) -> None:
        tenant, vault_id = self.tenants.choose_tenant(), self.create_vault_id()
        key_types = random.sample(tenant.list_key_types(), random.choice([1, 2]))
        map_in_parallel(lambda index: self.create_key(tenant, vault_id, random.choice(key_types), index == 0), range(4))

    def send_bulk_create(self) -> None:
        vault_ids = [f"bulk-{next(self.vault_numbers)}" for _ in range(random.randint(3, 14))]
        path = self.run.cluster.directory / f"{vault_ids[0]}.csv"
        path.write_text("\n".join(["vault_id", *vault_ids]) + "\n")
        self.client.call_cli(
            self.tenants.choose_tenant().identity,
            "bulk_create",
            {"vault_ids": vault_ids},
            "key",
            "create",
            "--file",
            path,
            list_field="keys",
        )

    def build_redraw(self, identity: Identity, key: Key, signer: Signer | None) -> Json:
        nonce = os.urandom(16)
        digest = compute_digest(
            "redraw",
            self.cluster_id,
            encode_bytes(bytes.fromhex(key.public_key))
            + encode_uint(key.generation)
            + nonce
            + identity.signer.public_key,
        )
        redraw: Json = {"nonce": encode_base64(nonce), "signature": identity.signer.sign_digest(digest)}
        return redraw | ({"approval": signer.create_signature_field(digest)} if signer else {})

    def send_reshare(self) -> None:
        """Reshare to the same members, or request a redraw: with the spending key, or rarely without it."""
        tenant, choice = self.tenants.choose_tenant(), random.random()
        key, identity = tenant.choose_key(), tenant.identity
        signer = tenant.link.signer if tenant.link and choice < 0.55 else None
        request: Json = {
            "vault_id": key.vault_id,
            "public_key": key.public_key,
            "is_redraw": choice < 0.6,
            "signer": signer.public_key_hex if signer else "",
        }
        if choice < 0.2:
            self.client.call_cli(
                identity,
                "reshare",
                request,
                "key",
                "reshare",
                key.vault_id,
                *(["--spending-key", signer.path] if signer else []),
            )
            return
        body: Json = {"vault_id": key.vault_id, "generation": key.generation}
        request["generation"] = key.generation
        if request["is_redraw"]:
            body["redraw"] = self.build_redraw(identity, key, signer)
        for _ in range(random.choice([1, 2])):
            self.client.retry_call(
                lambda: self.client.call_api(
                    identity,
                    "reshare",
                    "ReshareKey",
                    body,
                    request,
                    random.choice([CREATE_TIMEOUT, CREATE_TIMEOUT, ABANDON_TIMEOUT]),
                )
            )

    def build_closing(
        self, identity: Identity, vault: Vault, is_reopening: bool, signer: Signer | None
    ) -> tuple[Json, Json]:
        """Return the body of CloseKey, and the request as the history stores it."""
        sequence, expiry = vault.sequence + 1, int(time.time() + 300) * 1000
        digest = compute_digest(
            "closing",
            self.cluster_id,
            encode_bytes(bytes.fromhex(vault.public_key))
            + encode_uint(sequence)
            + bytes([is_reopening])
            + encode_uint(expiry)
            + identity.signer.public_key,
        )
        body: Json = {
            "vault_id": vault.vault_id,
            "sequence": sequence,
            "reopen": is_reopening,
            "expiry_ms": expiry,
            "signature": identity.signer.sign_digest(digest),
        }
        if signer:
            body["approval"] = signer.create_signature_field(digest)
        return body, {
            "vault_id": vault.vault_id,
            "public_key": vault.public_key,
            "sequence": sequence,
            "signer": signer.public_key_hex if signer else "",
        }

    def send_closing(self) -> None:
        """Close an open vault, or reopen a closing one. Some closings have the wrong key."""
        tenant = self.tenants.choose_tenant()
        identity, closing_keys = tenant.identity, [key for key, state in tenant.list_known_keys() if state == "closing"]
        key = random.choice(closing_keys) if closing_keys and random.random() < 0.5 else tenant.choose_key()
        vault = self.client.call_api(identity, "get_vault", "GetVault", {"vault_id": key.vault_id}).vault
        if not vault or key.vault_id == "first-ecdsa":  # The final audit needs an ECDSA key.
            return
        is_reopening, signer = vault.state == "closing" or random.random() < 0.1, None
        if tenant.link and not is_reopening:
            signer = random.choices([tenant.recovery_key, tenant.link.signer, None], [8, 1, 1])[0]
        operation = "reopen" if is_reopening else "close"
        body, request = self.build_closing(identity, vault, is_reopening, signer)
        if random.random() < 0.3:
            flags = (
                []
                if is_reopening
                else ["--confirm", vault.public_key, *(["--recovery-key", signer.path] if signer else [])]
            )
            self.client.call_cli(
                identity, operation, request | {"sequence": None}, "key", operation, key.vault_id, *flags
            )
        else:
            self.client.retry_call(lambda: self.client.call_api(identity, operation, "CloseKey", body, request))
        self.client.call_api(identity, "get", "GetKey", {"vault_id": key.vault_id})

    def send_reopening(self) -> None:
        """Reopen an open vault. That record needs no session, so the ledger grows during most faults."""
        identity, vault_id = self.tenants.choose_tenant().identity, random.choice(["first-ed25519", "first-secp256k1"])
        vault = self.client.call_api(identity, "get_vault", "GetVault", {"vault_id": vault_id}, timeout=1).vault
        if vault and vault.state == "open":
            body, request = self.build_closing(identity, vault, True, None)
            for _ in range(random.choice([1, 1, 2])):
                self.client.call_api(identity, "reopen", "CloseKey", body, request, timeout=1)
