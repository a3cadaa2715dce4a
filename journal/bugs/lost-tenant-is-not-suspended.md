# A tenant that a recovery had lost could get second keys

## Found by

A model that read the recovery.

## Symptom

If a tenant's addition was not reinstated, and administrators added it again, its creates were not suspended.

## Cause

A recovery suspended only the tenants of its ledger.

## Fix

After a recovery with `--accept-responses`, or from before version 4, each new tenant starts suspended. No other recovery can lose a confirmed addition.

## Test

`TestTenantThatARecoveryMayHaveLostIsSuspendedWhenItIsAdded` in `internal/replica/ledger` fails without the fix.

## Cost

In such a cluster, every later tenant runs `key reconcile --accept-loss` once, because the ledger cannot tell which ones it has lost.
