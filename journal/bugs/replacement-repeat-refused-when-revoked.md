# A revoked certificate could not repeat its replacement

## Found by

A model that tested signing and enrollments.

## Symptom

Step 1 of the leak runbook exited with 3, and its advised repeat with 1, because the certificate was revoked. The key was replaced.

## Cause

With an offline recovery key, the SDK confirmed an active key through `EnrollSpendingKey`, which needs a valid certificate.

## Fix

It resubmits the highest link to `ReplaceSpendingKey`, which needs no new signature and waits for the operators. It still calls `EnrollSpendingKey` after a rejection, for replicas of 36c4681.

## Test

`TestRepeatedReplacementAddsNoRecordAndNeedsNoValidCertificate`.

## Cost

None.
