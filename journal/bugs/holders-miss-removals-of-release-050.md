# Holders did not know of approvers that were removed under 0.5.0

## Found by

A model that reviewed the fixes of approvals.

## Symptom

An approver was removed and added again before the upgrade. The API refused its earlier approvals, but three replicas could pass them to the holders, which counted them.

## Cause

A holder noted a removal only when a link replaced its stored one. Release 0.5.0 noted none, and had copied those links already.

## Fix

An operator stores how far this release has copied the ledger's records, and starts there. So it copies them again after an upgrade, also one that follows a rollback. It compares each link with the last one from every replica, because a faulty replica can send a later link first.

## Test

`TestUpgradedOperatorLearnsOfEarlierRemovalsAndEnrollments` in `internal/pool/operator` fails without the fix.

## Cost

One more copy of the rare records at the first start, as for a new operator. Attestations wait for it. Up to five more rows per tenant with approvers.
