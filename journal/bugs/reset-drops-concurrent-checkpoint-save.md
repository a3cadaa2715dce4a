# A reset by another process dropped the checkpoint of a running call

## Found by

A model that tested the clients.

## Symptom

A `key create` that overlapped a `key reconcile --accept-loss` succeeded, but the checkpoint file did not cover its key. After a later recovery, the profile accepted a ledger without that key.

## Cause

A process saves over a new `reset_id` only after a request has confirmed that file. Without a further request, it discarded its checkpoint as one of the lost ledger.

## Fix

The save makes that request itself, also in `Close`. It discards the checkpoint only if the referee answers without confirming it. After a timeout, it is repeated, and `Close` returns an error.

## Test

`TestResetByAnotherProcessDropsNoCheckpointOfTheAcceptedLedger`. `TestResetPinsTheRestoredLedgerAndSurvivesClose` covers a checkpoint of the lost ledger.

## Cost

After another process's reset, `Close` can wait up to 5 s for an unreachable referee.
