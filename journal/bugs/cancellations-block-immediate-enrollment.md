# Repeated cancellations make approvals and immediate enrollments fail

## Found by

A model that tested the preceding fixes.

## Symptom

While four connections with a leaked certificate repeated `CancelEnrollment`, a version 3 replacement, an approval and a first enrollment failed with "has voided enrollment_token". Each succeeded within ten attempts. The procedure for a leaked key was not affected.

## Cause

[Every enrollment needs a valid token](cancel-misses-immediate-enrollment.md), each cancellation by an unrevoked certificate voids it, and the SDK tries four.

## Fix

Open. Revoking the certificate ends it. These options were considered, and not built:

| option | objection |
|---|---|
| No token if the current key signs | An interrupted replacement could again follow a successful cancellation. A first enrollment has no such key |
| Verify the cancellation's signature first | The thief has the certificate's key |
| Retry until the timeout | One cancellation per round trip still blocks the call, and hides real conflicts |

## Test

`TestCurrentKeyIsReplacedDuringRepeatedCancellations` in `internal/replica/apiserver` is the expected failure.

## Cost

None.
