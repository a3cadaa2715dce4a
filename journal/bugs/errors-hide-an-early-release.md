# Errors against an early release did not name it

## Found by

A model that tested the clients and connectors.

## Symptom

At clusters of 0.1.0 to 0.3.0, `event list` waited for its timeout and said "referee unreachable". At 0.1.0, `key get` said only "not certified".

## Cause

The client counted HTTP status 404 as a connection error. Before protocol version 3, a checkpoint had one signature.

## Fix

A procedure that every replica lacks fails at once, and names an earlier release. A checkpoint with one signature names version 3. Both errors point to `keyforge status`, which shows the version at those releases.

## Test

`TestMissingProcedureNamesAnEarlierRelease` and `TestCheckpointWithOneSignatureNamesItsProtocolVersion` fail without the fix.

## Cost

None.
