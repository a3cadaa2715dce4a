# With two archivists, a recovery forgot the recorded backup

## Found by

A model that tested backups and restores with real processes.

## Symptom

Two archivists recorded a backup, and operators erased an epoch. A recovery restored its entries, but not the second archivist's record. After the surviving archivist's next record, a second recovery accepted a backup from before the rotation without `--accept-erased-secrets`, and no key signed.

## Cause

Backup records are not reinstated, so the restored ledger counted fewer entries, and wrote that size into the next record. Operators replaced their only copy of the larger size with it.

## Fix

An operator takes a record that counts fewer entries only if it follows a later recovery, and counts entries beyond that recovery's fork.

`keyforge status` still shows the restored ledger's own count, until two keys record again.

## Test

`TestUncountedBackupAfterARecoveryHidesNoRecordedOne` fails without the fix. It covers operators that have followed the recovery, and those that have not.

## Cost

None.
