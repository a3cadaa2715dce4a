# A restore undid an administrator's removal of itself

## Found by

A model that reviewed the restore.

## Symptom

The removal exited with 0 while no operator ran, and the administrator had its rights again after a restore.

## Cause

The commit ended the caller's access, so the retry that waited for the confirmation was refused. The SDK took that refusal for success, because it carried the change.

## Fix

A removed administrator may still call `SubmitAdminAction` with an authority change that the replica already follows. That call submits nothing, and succeeds once the change is committed and confirmed. It shares the rate limit of unknown certificates. If a replica of an earlier release refuses the caller, the SDK returns `ErrIncomplete`.

## Test

`TestRemovedAdministratorLearnsOnlyWhetherItsRemovalIsConfirmed`, and `TestSelfRemovalAndRecoveryNeedTwentyOneOperatorsOrAnOverride` with real processes.

## Cost

A removed administrator can learn whether the latest retained record is confirmed. No format or protocol changes.
