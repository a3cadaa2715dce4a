# A concurrent closing was reported as a failed verification

## Found by

A model that tested the proxy on real processes.

## Symptom

One client closed a vault while another reopened it. With honest replicas, the proxy answered 502 `verification_failed`, which tells the caller to stop.

## Cause

The SDK reads the state after its request, and took every other state for a replica's lie. Enrollments and cancellations did the same.

## Fix

If two replicas show a later sequence than the request's, the error is `ErrConflict`, and says that another request has followed.

## Test

`TestObjectionThatAnotherRequestFollowsIsAConflict` in `internal/replica/apiserver`.

## Cost

None.
