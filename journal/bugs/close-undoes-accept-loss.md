# `Close` wrote a lost checkpoint back

## Found by

A model that tested the clients.

## Symptom

Restarting a service after `key reconcile --accept-loss` made the whole profile refuse the ledger again.

## Cause

`Close` saved its checkpoint whenever the file was missing or smaller.

## Fix

A checkpoint is saved once, and never over a reset that the process has not confirmed. See [the checkpoint file](../checkpoint-file.md).

## Test

`TestResetPinsTheRestoredLedgerAndSurvivesClose` in `internal/replica/apiserver`.

## Cost

None.
