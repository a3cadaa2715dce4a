"""Approvals that are submitted twice, under a repeated request ID, or after a change of the approvers."""

import dataclasses
import os
import random
import time

from formats.records import NO_POLICY, Policy
from recording.sign_request import Approvals, SignRequest
from recording.signing_load import SigningLoad
from recording.tenants import APPROVING_TENANT
from recording.threads import Loop, map_in_parallel

APPROVAL_LIFETIME = 3600


class ApprovalLoad:
    def __init__(self, signing_load: SigningLoad) -> None:
        self.signing_load = signing_load
        self.tenant = signing_load.tenants[APPROVING_TENANT]

    def list_loops(self) -> list[Loop]:
        return [Loop(self.reuse_approvals, 4), Loop(self.submit_after_change, 12)]

    def approve_request(self, request: SignRequest) -> SignRequest:
        """Return request with new approvals, which differ from all others in their expiry."""
        expiry = int((time.time() + APPROVAL_LIFETIME) * 1000) + random.randrange(10**6)
        approvals = Approvals(request.choose_approvers(), request.compute_salt(), expiry, time.time())
        return dataclasses.replace(request, approvals=approvals)

    def create_request(self) -> SignRequest:
        key = self.tenant.choose_key(lambda key: key.scheme == "schnorr")
        return self.approve_request(self.signing_load.create_request(key))

    def submit_request(self, request: SignRequest, request_id: bytes = b"") -> None:
        """Authorize request with the current spending key, under request_id or else a new ID."""
        link = dataclasses.replace(request.link, signer=self.tenant.links[-1].signer)
        self.signing_load.sign_with_api(
            dataclasses.replace(request, link=link, request_id=request_id or os.urandom(16))
        )

    def reuse_approvals(self) -> None:
        """Submit approvals under two request IDs at once. Then use others for the first ID, and for a new one."""
        request = self.create_request()
        if request.link.policy == NO_POLICY:
            return
        request_ids = [request.request_id, os.urandom(16)]
        map_in_parallel(lambda request_id: self.submit_request(request, request_id), request_ids, random.choice([1, 2]))
        request = self.approve_request(request)
        self.submit_request(request, request.request_id)
        self.submit_request(request)

    def submit_after_change(self) -> None:
        """A replacement of the spending key keeps approvals. A removal voids them, also if the approver returns."""
        tenant, enroll_key = self.tenant, self.signing_load.enroll_key
        with self.signing_load.policy_lock:
            if tenant.links[-1].policy == NO_POLICY:
                enroll_key(tenant, tenant.create_signer(), self.signing_load.draw_policy(tenant))
            kept_request, voided_request = self.create_request(), self.create_request()
            if not (approvers := voided_request.choose_approvers()):
                return
            enroll_key(tenant, tenant.create_signer())
            self.submit_request(kept_request)
            others = {approver.public_key_hex for approver in tenant.approvers if approver is not approvers[0]}
            enroll_key(tenant, tenant.create_signer(), Policy(1, frozenset(others)))
            enroll_key(tenant, tenant.create_signer(), voided_request.link.policy)
            self.submit_request(voided_request)
