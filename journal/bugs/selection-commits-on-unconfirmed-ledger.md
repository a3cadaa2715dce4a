# The selection was committed on a ledger that the witnesses could not confirm

## Found by

A model that tested the fixes of witnesses and the upgrade on real processes.

## Symptom

Eleven of 31 operators lost their witness stores while the replicas restarted in step 4 of the upgrade. `admin submit` committed version 7 without `--force`. The referee then served nothing, and the rollback that would have refilled the stores was impossible. Only the last resort remained.

## Cause

Two fixes combined. Restarted replicas [need X stores with a first position](../emptied-witness-stores.md). And the selection [skips the read barrier](../witness-set-minimum.md), which a stuck small set cannot pass. Its other conditions counted only connections.

## Fix

While an upgrade is pending, a replica also asks the selection's set for its heads. The leader refuses the selection, even with `--force`, if it is fenced, or if its ledger is unconfirmed and would stay so. For that, it applies the check after a start to the sets that the selection leaves and starts. The refusal names the rollback.

The same reports close a hole that showed by reading. Disks from before a selection could end in a small set whose members had missed it. Those alone confirmed the ledger, which then served stale reads. The check after a start now also needs W consistent heads of the selection's set.

Skipping the barrier only for small sets would have left the bug in every pool of 31 with a lost operator.

## Test

`TestSelectionWaitsForAConfirmedLedger` fails without the fix, with a full set and with a stuck one. `TestSmallSetAloneConfirmsNoLedgerThatAwaitsTheUpgrade` fails without the second change. The script passes.

## Cost

The selection waits for one round of head reports. Reads in step 4 need a quorum of the full set, as the selection does. A stuck cluster whose stores are also lost has only the last resort, as before.
