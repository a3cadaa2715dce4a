# A backup with an unregistered epoch could not be restored on top

## Found by

A model that tested the operators' life cycle, with the script of the same name.

## Symptom

The latest backup held epoch 4 and an unregistered epoch 5. After an older backup was restored, the daemon registered another epoch 5. `operator restore` then refused the latest backup, whose epoch 4 encrypted all shares.

## Cause

One conflicting epoch failed the whole merge.

## Fix

The command adds every epoch that the key file lacks, keeps the key file's secret of a conflicting one, and warns of that. It still fails if the backup conflicts and adds nothing.

## Test

`TestOperatorRestoreAddsEpochsBesideAConflictingOne` fails without the fix.

## Cost

None. A key file still holds one secret per epoch, so the conflicting one stays only in the backup.
