# The manual called a data directory disposable that held a lost key's only share

## Found by

A model that checked a recorded history under faults.

## Symptom

After a recovery had lost a key, 11 holders emptied their data directories one at a time, as the manual and the daemon advised after a disk error. Only 20 shares remained, so the key could not be exported.

## Cause

A share is derived from the key's record, which the restored ledger lacks. The advice assumed that the ledger has every key.

## Fix

The manual and the daemon's messages say to move a damaged directory away and keep it, in every case: before a recovery, an operator cannot know which shares the ledger will lack. `operator status` says when the directory holds such shares. That raises no alert, because the operator's owner could never clear it.

The advice after a diverged checkpoint had a similar fault. It offered deleting the checkpoint file, which leaves a tenant's creates suspended, and now names `key reconcile --accept-loss`.

## Still open

If 11 of those directories are destroyed, the key is gone, and the script remains an expected failure. No other place has the record, because a backup with it would have been restored. A second copy beside the key file would share its disk, and grow without bound in a directory that is backed up as a secret.

## Test

`TestAdviceAfterARecoveryKeepsTheSharesOfALostKey` in `internal/testbed/e2e`.

## Cost

None.
