# `key reconcile` accepted the key of another vault

## Found by

A model that tested the clients, as a lead. Another reproduced it.

## Symptom

For a file that gave vault `second` the key of vault `first`, the command reported no difference and exited with status 0, although `second` had no key. Only a wrong file causes that, never a restore.

## Cause

It looked up the public key, and never compared the vault ID.

## Fix

Such a row is reported as `mismatch`. A row without a vault ID is still matched by its key alone.

## Test

`TestReconcileReportsTheKeyOfAnotherVault` fails without the fix.

## Cost

A file whose vault IDs a spreadsheet has changed now exits with status 1.
