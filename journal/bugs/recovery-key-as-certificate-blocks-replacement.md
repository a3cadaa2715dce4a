# Administrators could block every replacement of a spending key

## Found by

A model that read the code. The test reproduced it.

## Symptom

After the administrators added a tenant's public recovery key as its certificate, the ledger rejected every link, permanently.

## Cause

Each link repeated the enrollment's check that the recovery key is no certificate's.

## Fix

A leader refuses that certificate. From version 5, a link's check covers only its spending key, which also releases a tenant that is blocked already.

## Test

`TestCertificateWithTheRecoveryKeyBlocksNoReplacement`.

## Cost

One ledger rule changes at version 5.
