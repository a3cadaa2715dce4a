# Administrators and auditors could not accept the loss of some recoveries

## Found by

A model that tested the restore after an upgrade.

## Symptom

After a recovery with `--accept-responses`, or from a backup of version 3, `key reconcile --accept-loss` failed for every caller that was not a tenant, so its checkpoint stayed pinned.

## Cause

The suspension of future tenants is stored under the empty name, which is also the tenant name of such a caller.

## Fix

The API looks up no suspension for a caller without a tenant.

## Test

`TestOnlyATenantHasALossToAcceptAfterARecoveryThatSuspendsNewTenants` fails without the fix.

## Cost

None.
