# An interrupted enrollment took effect after a cancellation

## Found by

A model that read the clients.

## Symptom

`spending-key enroll` is interrupted while its request is in transit, and `spending-key cancel` succeeds because nothing is pending. The enrollment then arrives, and its delay starts. `spending-key status` shows it, and a second `cancel` discards it.

## Cause

An enrollment is valid until its sequence is used, and a cancellation with nothing pending uses none.

## Fix

The leader keeps a random token for each tenant in memory. The SDK fetches it and sends it with the enrollment. A cancellation, or the end of the leadership, voids the token, and the leader rejects an enrollment that has a void one. A running call then fetches another, which an interrupted one cannot. A cancellation also waits for an enrollment that the leader has proposed, and then fails with it in view.

Only an unrevoked certificate voids the token, which at first [only delayed enrollments needed](cancel-misses-immediate-enrollment.md). No ledger rule changes, so a version 4 cluster is protected too.

| rejected option | why |
|---|---|
| Canceling the next sequence | It [discarded a later enrollment](stale-cancel-discards-next-enrollment.md) |
| An expiry | It only shortens the window |
| A record that uses up the next sequence | Each repeated `cancel` would add one, and a recovery that lost it would reject the tenant's later enrollments |

## Test

`TestCancellationVoidsAnEnrollmentInTransit` and `TestCancellationWaitsForAProposedEnrollment` in `internal/replica/apiserver`, and `TestEnrollmentIsResentOnlyWithANewToken` in `client`.

## Cost

One more round trip for each enrollment, and three API fields. An enrollment has no token if an earlier release sends it, or answers the request for the token. Such an enrollment can still follow a cancellation: `TestCancellationVoidsAnEnrollmentWithoutAToken` is an expected failure.

## Later fix

The leader now refuses a new enrollment without a token, so SDKs before the token cannot enroll. `TestEnrollmentWithoutATokenCannotFollowACancellation` replaces the expected failure.
