# A voided request signed again after a second removal

## Found by

A model that tested the fixes of credentials and approvals on real processes.

## Symptom

An approver was removed and added again, and `signature submit` refused another approver's request as void. After a second removal, the same command signed it. A tenant that had replaced the request could pay twice.

## Cause

`needs_policy_epoch` depended on the approvers of the highest link, so it returned to false.

## Fix

It stays set from the first link that restores an approver. The API and the holders still refuse only a removed approver's signature, [by design](../approval-epochs.md), so a client that ignores the flag can submit the other requests. The manual now says that.

## Test

`TestVoidedRequestStaysVoidAfterASecondRemoval` in `internal/replica/apiserver`.

## Cost

Such a tenant's requests name the policy epoch permanently, as the manual said already.
