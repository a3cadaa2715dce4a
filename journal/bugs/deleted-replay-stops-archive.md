# Deleting the replay stopped a following archive

## Found by

A model that tested the restore with real processes.

## Symptom

Some time after `archive.replay` was deleted, which the manual allows, `referee backup --follow` exited with status 1.

## Cause

The replay is a fail-stop Pebble store, which could not create its next file.

## Fix

If that store fails on a missing file, the process deletes the rest of it and executes its own command line again, under the same process ID. To the archive that is a crash, which it survives at any instant.

Polling for the deletion and reopening the store was rejected: a flush can fail between two polls, and Pebble cannot continue or close after that.

## Test

`TestProcessRecomputesAReplayThatIsDeletedWhileOpen` fails without the fix.

## Cost

The archive copies nothing while it is replayed again.
