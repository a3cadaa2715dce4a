# `key address` did not warn a suspended tenant

## Found by

A model that tested the clients.

## Symptom

The command printed an address without a warning, although the tenant could not sign.

## Cause

It checked only that a spending key was active.

## Fix

It also warns if that key is suspended.

## Test

`TestRotationAuditorAndRecoveryCommands` in `cmd/keyforge`.

## Cost

None.
