# A last resort that lost an approver's addition and removal revived its approval

## Found by

A model that tested the last fixes on real processes.

## Symptom

After a backup, a tenant added an approver, who approved a request, and removed it. A last resort lost both links, and the operators returned the second. Once the tenant had added the approver again, the voided approval signed.

## Cause

A returned link [counted as a removal](voided-approval-returns-after-last-resort.md) only of the approvers in its own policy and in the previous one. Neither listed this approver.

## Fix

The leader keeps one time per tenant for its last returned link, and applies it to every approver.

## Test

`TestReturnedLinkVoidsTheApprovalOfAnUnlistedApprover` in `internal/replica/apiserver`.

## Cost

For a day after a returned link, an entirely new approver also needs requests with the default lifetime.
