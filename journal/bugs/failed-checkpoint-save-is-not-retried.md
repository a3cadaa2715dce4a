# A failed save of the checkpoint was silent

## Found by

A model that tested the clients.

## Symptom

After a short write failure, the file stayed behind the pin, so a restarted service created a second key.

## Cause

The background save discarded its error.

## Fix

It is repeated every second. The failure and its end are logged to `slog.Default`.

## Test

`TestFailedCheckpointSaveIsRepeated` in `internal/replica/apiserver`.

## Cost

None.
