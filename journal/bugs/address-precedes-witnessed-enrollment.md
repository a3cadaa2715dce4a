# GetAddress relied on an enrollment that was not witnessed

## Found by

A model that reviewed the fixes of credentials and withdrawals.

## Symptom

The API returned a deposit address because of an enrollment that a disaster could still undo.

## Cause

The call checks that the tenant can spend, but waited only for the vault's records.

## Fix

It waits for the whole ledger, unless the vault's pin shows that the enrollment precedes the key, and no last resort has suspended the tenant since.

## Test

`TestDepositAddressWaitsForTheEnrollment` in `internal/replica/apiserver`. `TestVaultReadsWaitOnlyForTheRecordsThatTheyShow` now enrolls before it issues its keys.

## Cost

For an unpinned vault, and in a ledger with a last resort, the call waits for a checkpoint, as `GetSpendingKey` does.
