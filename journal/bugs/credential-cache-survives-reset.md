# Cached credentials survived a reset

## Found by

A model that tested the clients.

## Symptom

After `ResetCheckpoint`, a client refused valid keys until it restarted.

## Cause

A restored ledger can give an operator ID to another operator, and the cache is keyed by that ID.

## Fix

`ResetCheckpoint` empties that cache too.

## Test

`TestResetCheckpointForgetsCachedCredentials` in `client`.

## Cost

None.
