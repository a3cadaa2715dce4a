# Concurrent enrollments each confirmed another recovery key

## Found by

A model that tested signing and enrollments.

## Symptom

Several hosts ran `spending-key enroll FILE` at once for a tenant with a vault. Two or three exited with 0, and told the user to keep their generated recovery key. Only the last one counted.

## Cause

The CLI looked for a pending recovery key in its own read of the status. The SDK read the status again, and superseded the other host's enrollment with the next sequence.

## Fix

With `Enrollment.KeepPending`, the SDK makes that check on the status whose sequence it submits, so either the check or the ledger refuses the later host. The CLI sets it unless `--recovery-key` is given, and then says that its file was not enrolled. An explicit `--recovery-key` still supersedes, because that is how a tenant displaces a thief's enrollment.

## Test

`TestKeepPendingDoesNotSupersedeAConcurrentEnrollment`, and the end of `TestNewCertificateResumesSigningDuringTheEnrollmentDelay`.

## Cost

One field in the SDK.
