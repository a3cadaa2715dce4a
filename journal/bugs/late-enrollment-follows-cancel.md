# An interrupted enrollment can arrive after a cancellation

## Found by

A model that read the clients.

## Symptom

`spending-key enroll` is interrupted while its request is in transit, and `spending-key cancel` succeeds because nothing is pending. The enrollment then arrives, and its delay starts. `spending-key status` shows it, and a second `cancel` discards it.

## Cause

An enrollment is valid until its sequence is used, and a cancellation with nothing pending uses none.

## Fix

None yet. Canceling the next sequence [discarded a later enrollment](stale-cancel-discards-next-enrollment.md). An expiry would only shorten the window. What remains, and has not been tried, is a version 5 record that uses up the next sequence only while that is unused. It conflicts with the rule that a true repeat adds no record: a second `cancel` sees the same ledger whether or not an enrollment is in transit.

## Test

`TestCancellationVoidsAnEnrollmentInTransit` in `internal/replica/apiserver` is an expected failure.

## Cost

None.
