# Accepting a loss left no checkpoint

## Found by

A model that tested the restore.

## Symptom

A second restore right after `key reconcile --accept-loss` went unnoticed. With `IgnoreCheckpoint`, `ResetCheckpoint` did nothing.

## Cause

`ResetCheckpoint` deleted the file, and such a client had no path.

## Fix

It saves the accepted ledger's checkpoint. With `IgnoreCheckpoint`, which the command uses, that must extend the ledger that the client listed.

## Test

`TestResetPinsTheRestoredLedgerAndSurvivesClose` in `internal/replica/apiserver`.

## Cost

`ResetCheckpoint` needs the referee.
