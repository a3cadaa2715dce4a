# A request with an extended expiry outlasts an immediate removal

## Found by

A model that reviewed the fixes of credentials and withdrawals.

## Symptom

A request's author sets its expiry to 24 hours and 2 minutes. An approver approves it, is removed within those 2 minutes, and is added again. The approval still counts.

## Cause

The leader [voids requests that expire within 24 hours of a removal](voided-approval-returns-with-its-approver.md), and an approver's machine allows 5 minutes more for its clock.

## Fix

None, and no attempt was built. A margin of 5 minutes at the leader would close it, but refuse that approver for all new requests in the 5 minutes after the removal, which the existing test forbids. The exact fix is that approvers sign the policy epoch, which changes the formats. Use of the approval also takes the new spending key.

## Test

`TestKnownIssueExtendedExpiryOutlastsAnImmediateRemoval` in `internal/replica/apiserver` is expected to fail.

## Cost

None.
