# A caller without an HTTP/2 window escaped a replica's limits

## Found by

A model that [bounded the memory of replicas](../memory-bounds.md).

## Symptom

A replica held 2,000 unread responses of one caller whose quota is 512, each with a goroutine.

## Cause

Go's server sends a response under 4 KiB after its handler has returned, and so after the release of its quota and memory. No limit counted refusals.

## Fix

The handler flushes an HTTP/2 response before it releases its limits. At most 1,024 refusals of all callers wait for a window, and a further one resets the oldest.

Resetting the newest was rejected: one caller that fills the limit would take every other caller's refusals away.

## Test

`TestReplicaBoundsTheResponsesThatWaitForAWindow` was the expected failure. It now requires both bounds exactly.

## Cost

A small HTTP/2 response has no `Content-Length`, and ends with an empty frame. The effect on the peak rate was not measured.
