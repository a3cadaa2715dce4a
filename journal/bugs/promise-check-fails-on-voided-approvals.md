# The promise check fails because its approvals last five minutes

## Found by

A model that tested the last fixes on real processes.

## Symptom

With seed 90417, `interop/promises` reported violations of S14, C7, D9 and D13. Each printed one was a refusal of one tenant with "voids its approval". Its approvers had been removed, and added again 36 s later. A link that operators returned after the last resort had the same effect.

## Cause

For a day, [an approver that returns](voided-approval-returns-with-its-approver.md), or any approver [after a returned link](voided-approval-returns-after-last-resort.md), can approve only requests that expire over 24 hours after that record. `recording/sign_request.py` gives approvals 300 s.

## Fix

Approvals can [name a policy epoch](../approval-epochs.md), and then need no minimum lifetime. The checker's client does so when the status asks for it, as the SDK does, and its parser reads the new record kind. Its lifetimes and checks are unchanged.

## Test

`TestRemovalVoidsAnApprovalEvenIfItsApproverReturns` in `internal/replica/apiserver` now uses requests of five minutes. Seed 90417 passes.

## Cost

A client of the API must name the epoch for an approver that was removed once.
