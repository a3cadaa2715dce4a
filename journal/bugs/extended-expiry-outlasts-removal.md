# An extended expiry outlasted an approver's removal

## Found by

A model that reviewed the fixes of approvals.

## Symptom

A request's author extended its expiry by two minutes, which approvers accept as a difference of clocks. An approver was removed at once, and added again. Its earlier approval counted. Only the API had checked for a removal at all.

## Cause

The API [inferred an approval's age](voided-approval-returns-with-its-approver.md) from its expiry.

## Fix

An approver that was removed once must [name the current policy epoch](../approval-epochs.md), and holders enforce that.

## Test

`TestExtendedExpiryDoesNotOutlastAnImmediateRemoval` in `internal/replica/apiserver`, and `TestHoldersCountNoApprovalFromBeforeItsApproversRemoval` in `internal/replica/referee/signingservice`.

## Cost

Adding an approver again voids the tenant's open requests, and later ones need approvers with this release.
