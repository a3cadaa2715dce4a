# Enrolling again did not end a suspension during the enrollment delay

## Found by

A model that tested signing and enrollments.

## Symptom

A new certificate suspended signing while the tenant's recovery key was pending. The advised `enroll` exited with 0 and recorded nothing.

## Cause

The pending spending key equaled the active one, so the SDK and the leader took the resuming enrollment for a repeat of the pending one.

## Fix

`IsRepeatedEnrollment` is false for an enrollment that would end a suspension at once. After that rejection the SDK submits the next sequence, and then enrolls the recovery key again. Keeping the running delay was rejected: the new certificate would not have had the whole delay in which to cancel.

## Test

`TestNewCertificateResumesSigningDuringTheEnrollmentDelay`.

## Cost

The recovery key's delay restarts. The replicas and the client must both be upgraded.
