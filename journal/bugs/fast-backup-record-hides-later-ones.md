# A backup record from a fast clock hid later ones

## Found by

A model that read the recovery.

## Symptom

After one record by a leader whose clock was ahead, a recovery accepted an archive that lacked the latest recorded backup.

## Cause

Operators kept the record with the latest time.

## Fix

They order the records by branch and ledger index. A restored replica still [compares the time](../recovery-branches.md) with that of its latest recovery.

## Test

`TestBackupRecordOfAFastClockHidesNoLaterOne` in `internal/replica/referee/inventory` fails without the fix.

## Cost

One more row on each operator, which 36c4681 ignores.
