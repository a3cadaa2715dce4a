# An administrator that is no tenant could not drop a lost authority change

## Found by

A model that tested the clients.

## Symptom

After a recovery, each authority change of that profile was refused for its number. `key reconcile --accept-loss` failed, and deleting the checkpoint file did not help.

## Cause

The command listed the tenant's keys before the reset, and the reset alone drops authority changes.

## Fix

Without a file, the command resets although the certificate has no tenant. The refusal of an authority change names that command.

## Test

`TestAdministratorThatIsNoTenantDropsALostAuthorityChange`.

## Cost

None.
