# Emptied witness stores confirmed rolled-back replicas

## Found by

Models that tested 0.5.0 on real processes, with three scripts.

## Symptom

The replicas started on snapshots, while 11 stores were empty and 10 witnesses had been absent. An acknowledged key was not found, a revoked tenant read, and the vault got a second key. With all stores empty, a later restore said "No acknowledged entry is missing", and three keys were gone.

## Cause

The head 0 counted as a confirmation of any ledger. The confirmed replicas then gave the empty stores a first position, from which those denied the lost segments.

## Fix

Only stores with a first position confirm a ledger, and only a confirmed ledger supplies one. Three replicas that have kept running, or a term without a witnessed segment, replace that evidence. [The design](../emptied-witness-stores.md) has the options.

## Test

These fail without the fix: `TestEmptiedStoresConfirmNoRolledBackLedger`, `TestRestoreRefusesAfterRolledBackReplicasHaveRunBesideEmptiedStores`, `TestTwoRunningReplicasDoNotReplaceEmptiedStores`, `TestStoresWithOnlyAFirstPositionConfirmNoShorterLedger`, `TestEmptiedStoresDoNotReviveAFencedTerm` and the simulation's `TestRollbackBesideEmptiedStoresAnswersNothingAndLosesNoKey`. `TestEmptiedStoresRejoinWhileThreeReplicasHaveRun` requires that all stores can still be lost across elections and a rolling restart.

The new messages changed the simulation's random draws, and `TestRestartedQuorumServesWithoutTheDownReplicas` failed. The simulated link to a crashed replica had stayed open for 0.8 s, and a replica takes a link that closes so late for a partition. The test is about exited processes, so it now closes their links at once.

## Cost

A restart of three replicas beside more than 10 of 31 empty stores needs those stores back, or the last resort (`TestRestartedReplicasNeedExactlyXAnchoredStores`).
