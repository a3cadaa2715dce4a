# An audit listing and a paused replica stalled every call of a client

## Found by

A model that tested the fixes of the clients. No release had the bug.

## Symptom

With a shared checkpoint file, calls repeatedly took 3 to 4 s.

## Cause

One call at a time confirms another process's checkpoint, and the listing let the paused endpoint be that call, without a hedge.

## Fix

The listing confirms the file once, with hedging, before it asks all endpoints.

## Test

`TestPausedReplicaDoesNotStallAnAuditListingWithASharedCheckpointFile` in `internal/replica/apiserver`.

## Cost

None.
