# A lost VRF change blocks `key reconcile --accept-loss`

## Found by

A model that tested the recovery.

## Symptom

Once a key exists under the repeated replacement, a profile with the lost one fails with "the offset proof is invalid".

## Cause

The command verifies the keys before it drops the lost authority changes.

## Fix

Before its first verified read, a client with `IgnoreCheckpoint` adopts the authority that three replicas report, in memory. The reset compares that authority with the file too, and alone replaces it.

Resetting before the listing was rejected: the tenant must see its lost keys before it accepts the loss, and the SDK's listing failed in the same way.

## Test

`TestReconciliationDropsALostVRFChange` in `cmd/keyforge`, and `TestClientThatIgnoresItsCheckpointListsKeysDespiteALostVRFChange` in `internal/replica/apiserver`.

## Cost

Two more rounds of requests for such a client, if it holds an authority change.
