# A paused client blocked every command of its profile

## Found by

A model that tested the clients.

## Symptom

Commands printed their result and never exited.

## Cause

Every `Close` waited for the file lock without a timeout.

## Fix

A process with nothing to save takes no lock. The locks of all three files time out after two seconds, which `Close` reports.

## Test

`TestClientWithNothingToSaveNeedsNoLock` and `TestSaveKeepsASmallerCheckpointOfAnotherLedger` in `internal/replica/apiserver`.

## Cost

While a process is paused with the lock, no other can save.
