# After a recovery, operators rotated at their next restart

## Found by

A model that tested the recovery with real processes. No release has the bug.

## Symptom

A recovery lost the registrations of a `rotate-pool`, which then completed. At any later restart each operator rotated again, unrequested. A rolling restart reshared each key about 15 times, and made the operators' key file backups useless.

## Cause

[An earlier fix](recovery-drops-pool-rotation.md) stored that a secret had been registered again, but kept in memory that it followed every rotation.

## Fix

The row holds both. The batch that copies a rotation rewrites it, so a restart does not hide one that the operator had missed.

A model that tested this fix found that a second recovery still rotated restarted operators. They copied the old rotation again, and had forgotten its digest. They now search their retained records for it.

## Test

`TestRestartAfterARecoveryRotatesOnlyForAMissedRotation` fails without the fix, and the finder's script passes.

## Cost

One optional field in that row, and a scan of the retained records for each copied rotation.
