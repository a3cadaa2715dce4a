# A client refused new keys after a recovery lost the activation of its chain

## Found by

A model that tested disaster recovery.

## Symptom

After `key reconcile --accept-loss`, `key create` and `key list` failed verification: "its session has no pin". After an activation that was reinstated at a lower index, the client accepted unpinned keys up to the old index.

## Cause

The reset kept the state and the start index of the trusted chain, which belong to the lost ledger.

## Fix

The reset adopts both from the restored ledger, and the command reports a lost activation. Link 0 stays, so a foreign pin is still refused. A client with `IgnoreCheckpoint` does the same in memory, so that a second host can list the keys. Following the replicas without a reset was rejected: they could then remove the requirement of a pin.

## Test

`TestOnlyAReconciliationAcceptsALostActivation` and `TestResetAdoptsTheIndexOfAReinstatedActivation` in `client`.

## Cost

A reconciliation reads the spending key from two endpoints, and trusts them for the start index. A host with `Config.TrustedChain` needs the new value.
