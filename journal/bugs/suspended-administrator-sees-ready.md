# `status` said "ready" to a suspended tenant that is an administrator

## Found by

A model that tested the clients.

## Symptom

After a recovery, `status` exited with 0 for a profile whose every create was refused.

## Cause

The [first fix](suspended-creates-are-misreported.md) exempted administrators, so that their status would mark the end of the recovery.

## Fix

The exemption is removed. `referee recover --from-backup` exits with 0 once the referee serves, and so does the `status` of an administrator that is no tenant.

## Test

`TestStatusAndCreatesNameTheSuspension` in `internal/testbed/e2e`.

## Cost

A script that waits for `status` with such a profile must run `key reconcile --accept-loss` first.
