# A cancellation did not void an enrollment without a delay

## Found by

A model that tested the preceding fixes.

## Symptom

A tenant without a vault interrupted `spending-key enroll`, and `cancel` exited with 0. The request then arrived, and its recovery key was permanent.

## Cause

The leader checked [the token](late-enrollment-follows-cancel.md) only for delayed enrollments.

## Fix

It checks the token of every enrollment. `CancelEnrollment` fails if an enrollment takes effect during the call. One that took effect without a delay before the call was never pending: the call succeeds, and returns its keys as active. That is no bug. The call cannot tell it from an enrollment of a year ago, whose tenant must be able to void a request in transit and to repeat the cancellation.

## Test

`TestCancellationVoidsAnImmediateEnrollmentInTransit` and `TestCancellationFailsDuringAnImmediateEnrollment` in `internal/replica/apiserver`.

## Cost

A flood of cancellations could at first [obstruct any enrollment](cancellations-block-immediate-enrollment.md). A replacement by the recovery key needs no token.
