# One closed vault kept a tenant's creates suspended after a recovery

## Found by

A model that tested the restore with too few operators.

## Symptom

After a recovery with `--accept-responses`, `key reconcile --accept-loss` exited with 3 and advised a backup, which `referee backup` did not record.

## Cause

The reconciliation lists the keys, and [a closing called for no record](closing-backup-is-not-recorded.md).

## Fix

That of the linked bug. A following archive records the backup by itself.

## Test

`TestOneCompletedClosingCallsForABackup` fails without the fix.

## Cost

None besides that fix's.
