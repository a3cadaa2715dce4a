# The promise check fails because its approvals last five minutes

## Found by

A model that tested the last fixes on real processes.

## Symptom

With seed 90417, `interop/promises` reported violations of S14, C7, D9 and D13. Each printed one was a refusal of one tenant with "voids its approval". Its approvers had been removed, and added again 36 s later. A link that operators returned after the last resort had the same effect.

## Cause

For a day, [an approver that returns](voided-approval-returns-with-its-approver.md), or any approver [after a returned link](voided-approval-returns-after-last-resort.md), can approve only requests that expire over 24 hours after that record. `recording/sign_request.py` gives approvals 300 s.

## Fix

None. The refusal is intended, and there was no time to port the checker and have that reviewed. The changelog names the restriction, since it affects every client with short lifetimes.

## Test

None. The checker needs a real cluster.

## Cost

Seeds that add an approver again or return a link fail, and do not check that tenant's later signatures through the API.
