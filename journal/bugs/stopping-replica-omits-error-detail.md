# A stopping replica's 503 had no error detail

## Found by

A model that tested the clients.

## Symptom

A request that a stopping replica canceled got `unavailable` without the `ErrorDetail` that the manual promises, or an empty body.

## Cause

Both paths bypassed `encodeRefusal`.

## Fix

Both return `REASON_NO_QUORUM`, after which clients try another replica.

## Test

`TestStoppingReplicaNamesItsReason`, for the canceled request. The other path needs a request that arrives after `Serve` has returned, and has no test.

## Cost

None.
