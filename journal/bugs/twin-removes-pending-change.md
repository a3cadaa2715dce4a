# A committed authority change exited with 1

## Found by

`TestExitStatusMatchesTheLedger`.

## Symptom

Of two concurrent `change-administrators` with one profile, the one that was committed failed with "no such file".

## Cause

Each process removed the shared `.pending` file, whichever change it held.

## Fix

A process removes the file only if it holds its own change, and accepts its absence.

## Test

The case `add-administrator-twin` of that test, which needs a race.

## Cost

None.
