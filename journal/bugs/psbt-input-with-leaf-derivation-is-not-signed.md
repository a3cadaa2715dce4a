# An input stayed unsigned if a leaf's derivation came first

## Found by

A model that tested the clients after the first fixes.

## Symptom

A Taproot input had one key of the vault as its internal key, and another in a leaf. `sign --psbt` skipped it, and exited with status 0.

## Cause

Only the first derivation with the vault's fingerprint was tried.

## Fix

The derivation of the stated internal key is preferred, then one with the fingerprint, then one without leaves. Trying all was rejected: a PSBT can hold several hundred thousand.

## Test

`TestDerivationOfTheInternalKeyIsSelectedAmongThoseOfLeaves` in `internal/chain/bitcoin`.

## Cost

None.
