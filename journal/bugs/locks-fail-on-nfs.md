# Locks failed on NFS, and the witness store then ran unlocked

## Found by

A model that read the storage code and the deployment files.

## Symptom

It was not run on NFS. By flock(2), every exclusive lock would fail there, and two processes could write one witness store.

## Cause

The lock file was open read-only, and NFS turns `flock` into a write lock on the file. `OSDirectory.Lock` ignored every error but a held lock.

## Fix

The lock file is open for writing. A witness store whose lock has failed tries it again before each change, and fails that change without it.

Exiting at the start was rejected: an operator with a full or read-only witness volume still serves its shares.

## Test

`TestLockedFileAllowsTheWriteLockOfNFS` takes that write lock on the descriptor. It and `TestNothingChangesWhileTheLockFails` fail without the fix.

## Cost

An operator whose witness directory supports no locks is no witness.
