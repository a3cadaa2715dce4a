# Two other forms of a version 3 action were confirmed without a backup

## Found by

A model that tested the fix of [version-3-action-is-confirmed-without-record](version-3-action-is-confirmed-without-record.md).

## Symptom

A repeated `revoke-tenant` succeeded, although one of the tenant's certificates had been revoked at version 3, and a restore gave that access again. `add-tenant` also confirmed a certificate that `add-tenant --rotate` had added at version 3, and a restore lost it.

## Cause

The search ended at the latest revocation of any of the tenant's certificates, and did not pair the two kinds of addition.

## Fix

For a whole tenant, the search continues past the stored revocation of a single certificate. Both kinds of addition repeat each other. No ledger rule has changed.

## Test

`TestOtherFormsOfAVersion3TenantActionAreNotConfirmedWithoutABackup` fails without the fix.

## Cost

Until a backup holds version 3's records, these repetitions exit with status 3.
