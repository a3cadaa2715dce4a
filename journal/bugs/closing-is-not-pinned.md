# A closing was not pinned

## Found by

A model that tested the clients.

## Symptom

A restore reopened a closed vault, and its tenant's client gave out the address without a refusal.

## Cause

No request after the closing carried a pin.

## Fix

`GetVault` pins the whole ledger, and closings and reopenings end with it. Changes of spending keys are pinned too. The record of a signature is not: its loss changes no key.

## Test

`TestVaultStatePinsTheClosing` in `internal/replica/apiserver`.

## Cost

One more request per read of the state; not measured.
