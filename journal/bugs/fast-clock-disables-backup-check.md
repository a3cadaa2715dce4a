# A fast clock disabled the check for erased secrets

## Found by

A model that tested the restore.

## Symptom

After a recovery from a host whose clock was ahead, a later one accepted a backup whose secrets were erased.

## Cause

The listing disregarded every backup whose time preceded the restart term, which was the administrator's clock.

## Fix

It uses the time of the recovery's record. See [recovery-branches](../recovery-branches.md).

## Test

`TestRecoveryWithAFastClockKeepsTheBackupCheck` in `internal/replica/referee/inventory`. The original script was ported to accept the tenant's loss after its first recovery; it still shows the bug at 36c4681.

## Cost

One more read per listing. No format or protocol changes.
