# A recovery with fast clocks hid the backups that followed it

## Found by

A model that searched for further comparisons of clocks across branches. The [design](../recovery-branches.md) had noted it.

## Symptom

A recovery was recorded while the clocks were an hour ahead, and two backups after their correction. A restore of the first did not report the second, after which operators may have erased secrets.

## Cause

The listing disregards the backups from before the ledger's latest recovery, and told them by their time.

## Fix

Operators already store which recovery their backup record follows. From protocol version 5 they report that, and a backup counts whatever its time if more than f do.

**Open before version 5,** because operators of 36c4681 cannot decode the request. Counting every backup there would report that of the abandoned branch after each recovery.

## Test

`TestListingReportsAMissingBackupThatIsDatedBeforeItsRecovery` fails without the fix. `TestListingReportsAMisdatedBackupAtVersion4` is an expected failure.

## Cost

Under 40 bytes in each inventory.
