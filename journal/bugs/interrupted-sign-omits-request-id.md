# An interrupted `sign` named no request ID

## Found by

A model that tested the clients.

## Symptom

After Ctrl-C, the user could not retry without a second record.

## Cause

Only the errors of a timeout named the ID.

## Fix

So does every error after the context has ended.

## Test

`TestCanceledSignNamesItsRequestID` in `client`.

## Cost

None.
