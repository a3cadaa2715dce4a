# `Close` did not end a retry delay

## Found by

A model that tested the clients.

## Symptom

A request failed with `ErrClosed` only after the delay that the referee had asked for.

## Cause

The delay watched only the caller's context.

## Fix

It also ends with the client.

## Test

`TestCloseEndsARetryDelay` in `client`.

## Cost

None.
