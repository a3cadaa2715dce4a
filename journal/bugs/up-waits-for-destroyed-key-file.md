# `keyforge up` waited for an operator whose key file was destroyed

## Found by

A model that tested the operators' tools.

## Symptom

After a retired operator had destroyed its key file, as `operator status` advised, `keyforge up` kept restarting it and never printed `ready`.

## Cause

Only a running operator could report that it was retired, and it cannot start without its key file.

## Fix

The supervisor does not wait for an operator without a key file, and restarts it only once the file exists. It cannot tell a destroyed file from a lost one, so the `ready` line names each such operator.

## Test

`TestOperatorWithoutAKeyFileIsNeitherAwaitedNorRestarted` fails without the fix.

## Cost

An active operator that has lost its key file no longer withholds `ready`. Its exit is still printed.
