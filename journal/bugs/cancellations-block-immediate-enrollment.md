# Repeated cancellations make approvals and immediate enrollments fail

## Found by

A model that tested the preceding fixes.

## Symptom

While four connections with a leaked certificate repeated `CancelEnrollment`, a version 3 replacement, an approval and a first enrollment failed with "has voided enrollment_token". Each succeeded within ten attempts. The procedure for a leaked key was not affected.

## Cause

[Every enrollment needs a valid token](cancel-misses-immediate-enrollment.md), each cancellation by an unrevoked certificate voids it, and the SDK tries four.

## Fix

If a void token is the only reason to reject an enrollment without a delay, the cancellations of the next 2 s wait until that period ends. Each then voids the token that was current at its arrival, and no later one. A running call retries within the period, and the cancellations then see its enrollment. An interrupted retry is voided as before.

The ledger's check must pass first, so a thief without the spending key cannot start the period, unless it could enroll at once anyway. A delayed enrollment starts none: any unrevoked certificate may discard it by design.

**Open:** a client whose token request and enrollment take over 2 s together can still be blocked. The leader cannot distinguish that enrollment from an interrupted one, so a cancellation that returns within any bound must void both. A longer period only moves the limit, and delays the owner's cancellations. Revoking the leaked certificate ends it.

These options were rejected:

| option | objection |
|---|---|
| No token if the current key signs | An interrupted replacement could again follow a successful cancellation. A first enrollment has no such key |
| Verify the cancellation's signature first | The thief has the certificate's key |
| Retry until the timeout | One cancellation per round trip still blocks the call, and hides real conflicts |

## Test

`TestCurrentKeyIsReplacedDuringRepeatedCancellations` and `TestOnlyAValidEnrollmentDelaysACancellationWhichThenVoidsIt` in `internal/replica/apiserver` fail without the fix. `TestSlowEnrollmentSucceedsDuringRepeatedCancellations` is an expected failure.

## Cost

After such a rejection, a cancellation takes up to 2 s longer.

## Later fix

The period now doubles with each rejected enrollment, up to 16 s, so a slow client succeeds on its third or fourth attempt. The objection was that a longer period delays the owner's cancellation. A cancellation that has to wait therefore discards the pending enrollment first. `TestSlowEnrollmentSucceedsDuringRepeatedCancellations` is a normal test, and `TestWaitingCancellationDiscardsThePendingEnrollmentAtOnce` covers the objection. A client whose two requests take over 16 s can still be blocked until the revocation: some bound is inherent, as above.
