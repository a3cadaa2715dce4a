# The simulation rejected a valid final erasure

## Found by

Seed 9653 of 10,000 with `--disaster`, at 1ff232d8. Two models read its log.

## Symptom

The simulation reported that an operator erased the secret of epoch 2, which the ledger had not retired.

## Cause

The check was wrong, not the product. Only a lost branch had registered epoch 2. The recovered ledger reshared the operator's keys, removed it, and retired its epoch 1. A recorded backup held all that, and four replicas then certified the [final erasure](../final-erasure.md), which covers epoch 2.

No restorable ledger can need that secret. A recovery must extend the recorded backup, and a removed operator registers no epoch. The check knew only one such proof: a recorded backup that registers a later epoch.

## Fix

`isEpochSkipped` also accepts a recorded backup that lacks the epoch, and that retires the last epoch of a removed operator. The erasure must still be recorded after that backup.

## Test

`TestAbandonedEpochOfARemovedOperatorIsErasableOnlyAfterARecordedBackup` fails with the seed's report without the fix. With it, the check reports a changed ledger that permits erasures after a recovery without a backup. The seed passes at 1ff232d8 with the fix. It is in `TestSeedsOfFixedBugsKeepPromises`, but has another schedule by now.

## Cost

None.

## What failed

Nothing. One related case was only read: if the recovered ledger removes an operator that has no epoch in it, the final erasure waits for no backup. No key of that ledger needs the secret, but an unrecorded backup of the lost branch can. A later seed [showed that case](final-erasure-without-an-epoch-needs-no-backup.md).
