# `key reopen` failed on a diverged ledger, but took effect

## Found by

A model that tested the clients after a last resort.

## Symptom

The command exited with `ErrLedgerDiverged`, and the ledger recorded the reopening.

## Cause

It compared the pinned checkpoint only in the read after its request.

## Fix

It compares first. One replica must not block a reopening, so any other failure of that check is ignored after 5 s. The read after the request no longer fails for the checkpoint.

## Test

`TestReopeningOnADivergedLedgerChangesNothing` in `internal/replica/apiserver`.

## Cost

One more round trip.
