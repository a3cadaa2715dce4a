# Errors against a cluster of bc3c82c did not name the release

## Found by

A model that tested the clients.

## Symptom

Reads failed with "not certified", and later methods with "referee unreachable".

## Cause

A replica of bc3c82c signs checkpoints alone, and the SDK counted HTTP status 404 as a failed connection.

## Fix

The error for a checkpoint with one signature names that release and the upgrade. Status 404 is reported as a missing method. The SDK still tries the other replicas, which may be upgraded.

## Test

`TestCheckpointWithOneSignatureNamesTheFirstRelease` and `TestMissingMethodNamesAnEarlierRelease`.

## Cost

A missing method no longer matches `ErrUnavailable`.
