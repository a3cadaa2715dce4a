# HTTP/2 requests exhausted a replica's memory before any limit applied

## Found by

A model that tested the [limit on unread responses](unread-socket-is-unbounded.md).

## Symptom

Bursts of requests on 24 connections with closed windows took a replica to 4.2 GB within seconds, also with an unknown certificate. `OPTIONS *` requests whose bodies never ended took it to 2.4 GB.

## Cause

A reset waits for its connection while it holds the mutex of the refusals, and nothing counted the handlers that waited for that mutex. Go's server answers `OPTIONS *` with its own handler.

## Fix

Refusals are counted before the mutex. Above 16,384, a connection that has more than four is closed. `OPTIONS *` is authenticated and limited like any request.

## Test

`TestBurstOfRefusalsIsBoundedWhileAResetHoldsTheMutex` and `TestGeneralOptionsRequestIsAuthenticated` fail without the fix. In one run each, the same bursts reached 385 MiB with an unknown certificate, and 899 MiB with a tenant's.

## Cost

A caller that exceeds its quota on several connections at once can lose them, and must repeat their admitted requests. No metric counts that.
