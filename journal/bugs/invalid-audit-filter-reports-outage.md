# An argument that is not UTF-8 was reported as an outage

## Found by

A model that tested the clients.

## Symptom

`signature list` with a Latin-1 vault ID or tenant retried until its timeout, and exited with 3.

## Cause

Protobuf cannot encode such a string. The client counted every error that no replica had sent as a connection error, in each call that does not validate its strings first.

## Fix

The codec of all API clients turns an encoding error into the refusal `INVALID_ARGUMENT`.

## Test

`TestRequestWithInvalidUTF8IsAnInvalidArgument` in `client` fails without the fix.

## Cost

None.
