# A repeated request ID timed out once its key was pinned

## Found by

A model that tested the clients.

## Symptom

After the reshare that pinned a key, and a change of the leader, `sign --request-id` with an earlier ID exited with 3 and advised a retry.

## Cause

The leader reused the first record, which has no credential chain. Holders of a pinned key refuse such a record.

## Fix

`FindRepeatedRequest` refuses it, and asks for a new request ID.

## Test

`TestRequestFromBeforeThePinIsNotRepeated` in `internal/replica/ledger`.

## Cost

The request is refused even if the leader has cached its signature.
