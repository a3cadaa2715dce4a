# A reset by another process dropped the checkpoint of a running call

## Found by

A model that tested the clients.

## Symptom

A `key create` that overlapped a `key reconcile --accept-loss` succeeded, but the checkpoint file did not cover its key. After a later recovery, the profile accepted a ledger without that key.

## Cause

A process saves over a new `reset_id` only after a request has confirmed that file. Without a further request, it discarded its checkpoint as one of the lost ledger.

Three leads had the same effect or code:

- The reset wrote a checkpoint from before `AcceptLoss` over a larger one that another process had saved since.
- A call could return a key after `Close` had saved.
- After `ErrLedgerDiverged` the client distrusted every link for a minute, also after its reset, and so did not hedge. `key reconcile` ignored `--timeout` for its reset.

## Fix

See [the design](../checkpoint-file.md). The reset also ends the distrust, and `ResetCheckpointWithContext` takes the timeout.

A first fix confirmed the file inside the save. It still lost the checkpoint if the referee was restored between the response and the save.

## Test

The files `checkpoint_reset_test.go` in `client` and `internal/replica/apiserver`, and `TestResetByAnotherProcessDropsNoCheckpointOfTheAcceptedLedger`. `TestResetPinsTheRestoredLedgerAndSurvivesClose` covers a checkpoint of the lost ledger. No test covers `--timeout`.

## Cost

Each pinned call reads the file twice. A reset makes two more requests, and holds the file's lock during one.
