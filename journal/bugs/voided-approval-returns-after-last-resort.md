# A voided approval signed again after a last resort

## Found by

A model that tested the fixes of credentials and rescues on real processes.

## Symptom

A tenant removed an approver and added it again, and a last resort lost both links. The status was then as before the loss, but the voided approval signed.

## Cause

The leader [finds removals](voided-approval-returns-with-its-approver.md) by comparing consecutive links, and operators return only the highest one.

## Fix

A returned link counts as a removal of each of its approvers, and [later of every key](voided-approval-of-unlisted-approver-returns.md). Counting the last resort itself would have voided the requests of all tenants, most of which have lost no link.

## Test

`TestRemovalVoidsAnApprovalEvenIfItsApproverReturns` in `internal/replica/apiserver`.

## Cost

A tenant whose link returns must create its open requests again, and for a day only with the default lifetime. If it names its approvers again before any operator has returned the link, the ledger shows no loss, and the approval counts until its request expires.
