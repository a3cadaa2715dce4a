# An approval succeeded as the repetition of another enrollment

## Found by

A model that tested the clients.

## Symptom

Another host's delayed enrollment took the sequence while `ApproveCertificate` was signing. The call succeeded and approved nothing, so the next `add-tenant --rotate` suspended the tenant.

## Cause

`IsRepeatedEnrollment` compared the sequence and the active key, and ignored the certificate.

## Fix

An approval repeats only if its certificate is the approved one, and no key is pending. The SDK also requires that no key is pending.

## Test

`TestApprovalRepeatsOnlyAnApprovalOfTheSameCertificate`.

## Cost

The caller that loses the race gets `ErrConflict`, and repeats the call. A leader of 36c4681 can still confirm the approval if the other enrollment is no longer pending.
