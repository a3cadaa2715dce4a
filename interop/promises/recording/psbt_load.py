"""PSBTs with payments, change and false change, signed by the command or the proxy."""

import dataclasses
import json
import os
import random
import struct
import time

from formats.bitcoin import FieldMap, Output, Transaction, build_script, encode_origin, encode_psbt
from formats.encoding import compute_digest, encode_base64
from history import Json, Key
from recording.client import CLI_CODES, Identity
from recording.proxy import Proxy
from recording.sign_request import SignRequest
from recording.tenants import Link

PSBT_DEFECTS = ["sighash_none", "repeated_input", "contradicted_amount", "excessive_fee"]
OUTPUT_KINDS = ["payment", "change", "foreign_change", "other_branch", "distant_change"]
OUTPUT_AMOUNT = 100_000
MAX_FEE = 10_000_000


@dataclasses.dataclass
class Psbt:
    """requests has an element for each input, and summary the fields that the review must have."""

    content: bytes
    transaction: Transaction
    requests: list[SignRequest]
    summary: Json
    has_change: bool


class PsbtLoad:
    def __init__(self, proxy: Proxy) -> None:
        self.run = proxy.run
        self.proxy = proxy
        self.tenant = proxy.tenant

    def build_output(self, key: Key, kind: str) -> tuple[Output, FieldMap]:
        """Only the kind "change" is change. All others but "payment" claim to be."""
        is_taproot, amount = key.scheme == "schnorr", OUTPUT_AMOUNT + random.randrange(1000)
        index = random.randrange(1000) + 1_000_000 * (kind == "distant_change")
        path = [2 if kind == "other_branch" else 1, index]
        child_key = self.tenant.derive_child_key(key, path)
        script, origin = build_script(child_key, is_taproot), encode_origin(bytes.fromhex(key.public_key), path)
        if kind in ("payment", "foreign_change"):
            script = script[:2] + os.urandom(len(script) - 2)
        fields = (
            {b"\5": child_key[1:], b"\7" + child_key[1:]: b"\0" + origin} if is_taproot else {b"\2" + child_key: origin}
        )
        return Output(amount, script), {} if kind == "payment" else fields

    def build_input(self, key: Key, path: list[int], amount: int, defect: str) -> tuple[bytes, Output, FieldMap]:
        child_key = self.tenant.derive_child_key(key, path)
        output = Output(amount, build_script(child_key, key.scheme == "schnorr"))
        deposit = Transaction([os.urandom(32) + bytes(4)], [output], [])
        claimed_output = output._replace(amount=amount - (defect == "contradicted_amount"))
        fields = {b"\0": deposit.encode_transaction(), b"\1": claimed_output.encode_output()}
        if path:
            fields[b"\6" + child_key] = encode_origin(bytes.fromhex(key.public_key), path)
        if defect == "sighash_none":
            fields[b"\3"] = struct.pack("<I", 2)
        return deposit.compute_hash() + bytes(4), output, fields

    def build_psbt(self, key: Key, link: Link, defect: str) -> Psbt:
        is_taproot, kinds = key.scheme == "schnorr", random.sample(OUTPUT_KINDS, random.randint(1, 4))
        outputs, output_maps = zip(*(self.build_output(key, kind) for kind in kinds), strict=True)
        paths = [[] if is_taproot else random.choice([[], [0, 7]]) for _ in range(random.randint(1, 2))]
        amount = 5 * OUTPUT_AMOUNT + MAX_FEE * (defect == "excessive_fee")
        inputs = [self.build_input(key, path, amount, defect) for path in paths]
        if defect == "repeated_input":
            inputs, paths = inputs * 2, paths * 2
        outpoints, spent_outputs, input_maps = zip(*inputs, strict=True)
        transaction, request_id = Transaction(list(outpoints), list(outputs), list(spent_outputs)), os.urandom(16)
        compute_sighash = transaction.compute_taproot_sighash if is_taproot else transaction.compute_segwit_sighash
        requests = [
            SignRequest(
                self.tenant,
                key,
                link,
                compute_sighash(index),
                compute_digest("input-request-id", request_id, index.to_bytes(4, "big"))[:16] if index else request_id,
                b"" if is_taproot else None,
                path,
                defect,
            )
            for index, path in enumerate(paths)
        ]
        summary = {
            "transaction_id": transaction.compute_hash()[::-1].hex(),
            "fee_satoshis": amount * len(inputs) - sum(output.amount for output in outputs),
            "payment_satoshis": sum(
                output.amount for output, kind in zip(outputs, kinds, strict=True) if kind != "change"
            ),
        }
        content = encode_psbt(transaction, [*input_maps, *output_maps])
        return Psbt(content, transaction, requests, summary, kinds != ["payment"])

    def sign_with_cli(self, identity: Identity, psbt: Psbt) -> tuple[str, Json]:
        first, path = psbt.requests[0], self.run.cluster.directory / f"{time.monotonic_ns()}.psbt"
        path.write_bytes(random.choice([psbt.content, psbt.content.hex().encode()]))
        result = self.run.cluster.run_program(
            *("sign", first.key.vault_id, "--psbt", path, "--spending-key", first.link.signer.path),
            *("--request-id", first.request_id.hex(), "--profile", identity.profile_file, "--json", "--timeout", "20s"),
        )
        code = CLI_CODES.get(result.returncode, f"exit status {result.returncode}")
        return code, json.loads(result.stdout) if code == "ok" else {"message": result.stderr.strip()}

    def send_psbt(self, defect: str = "") -> None:
        """Record a call of "sign" for each input, with this program's signature hash, and one of "psbt"."""
        proxy, scheme = self.proxy.get_process(), random.choice(["schnorr", "schnorr", "ecdsa"])
        key = self.tenant.choose_key(lambda key: (key.curve, key.scheme) == ("secp256k1", scheme))
        psbt, start = self.build_psbt(key, proxy.link, defect), time.time()
        body = {
            "vault_id": key.vault_id,
            "psbt": encode_base64(psbt.content),
            "request_id": psbt.requests[0].request_id.hex(),
        }
        code, response = (
            proxy.post_request("SignPSBT", body) if random.random() < 0.5 else self.sign_with_cli(proxy.identity, psbt)
        )
        signatures = response["signatures"] if code == "ok" else [response] * len(psbt.requests)
        for request, fields in zip(psbt.requests, signatures, strict=True):
            description = request.describe_request([], request.compute_salt()) | {"has_change": psbt.has_change}
            self.run.client.record_call(proxy.identity, "cli", "sign", description, start, code, fields)
        if code == "ok":
            # The low half of an ECDSA signature is also in its DER form, without leading zeros.
            parts = [psbt.transaction.encode_outputs().hex()]
            parts += [bytes.fromhex(fields["signature"])[32:].lstrip(b"\0").hex() for fields in signatures]
            expected = {"summary": psbt.summary, "transaction_parts": parts}
            self.run.client.record_call(proxy.identity, "cli", "psbt", expected, start, code, response)

    def send_random_psbt(self) -> None:
        self.send_psbt(random.choice(PSBT_DEFECTS) if random.random() < 0.4 else "")
