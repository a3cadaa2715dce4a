# A repeated enrollment added a link and blocked earlier requests

## Found by

A model that tested signing and enrollments.

## Symptom

`enroll` with the private recovery key recorded a replacement by the key that was already active. Retries of earlier request IDs then hung until they expired.

## Cause

The SDK always signed a new link. Holders refuse a record with an earlier link, even for the same key, but the leader compared only the keys.

## Fix

If the key is active, `ReplaceSpendingKey` resubmits the highest link, which the leader confirms. It signs a new one only after a rejection, so a stale status cannot keep a leaked key active. `FindRepeatedRequest` refuses a record from before the highest link, which also covers the replacements A, B, A.

## Test

`TestRepeatedReplacementAddsNoRecordAndNeedsNoValidCertificate` and `TestRequestFromBeforeTheHighestLinkIsNotRepeated`.

## Cost

Enrolling the active key no longer outranks a signed link that the ledger has not received. Enrolling a new key does.
