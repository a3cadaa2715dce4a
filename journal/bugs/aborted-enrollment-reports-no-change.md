# An aborted first enrollment made its recovery key permanent

## Found by

A model that followed the manual on real processes.

## Symptom

A first `spending-key enroll` with approvers and a public recovery key received no offline signature. It reported "nothing was changed", but had enrolled that recovery key for good.

## Cause

The command enrolled link 0, and only then asked for the signature of the link with the approvers.

## Fix

That link depends only on the keys of link 0, so the recovery key signs it first. A wrong or lost recovery key now enrolls nothing. Every failure after the enrollment says that the recovery key is enrolled.

## Test

`TestAbortedFirstEnrollmentWithApproversChangesNothing` in `internal/replica/apiserver`.

## Cost

One more listing after an offline signature.
