# A recovery voided `rotate-pool` for operators that were offline

## Found by

A model that tested the operator's tools.

## Symptom

An operator that had rotated after the backup, and missed a rotation of the pool, kept its secret. So did one that stayed offline from before the recovery until after a later rotation.

## Cause

A rotation requires the ledger's epoch plus one. The restored ledger lacked the operator's registration, so the old secret met that when it was registered again.

## Fix

After a recovery, an operator that registers an existing secret while a rotation is required replaces it, unless this process has created it after every rotation that it has copied. It does so once per recovery and required epoch, so that a lying leader cannot fill its key file. No clock is compared, and no ledger rule changes.

At version 3, no action is reinstated, and operators know of no recovery. A ledger rule that ignores each operator's first registration after a recovery was rejected: it would rotate the whole pool twice.

## Test

`TestPoolRotationReplacesASecretWhoseRegistrationIsLost` in `internal/replica/referee/inventory` fails without the fix. The script passes.

## Cost

An operator that had followed the lost rotation, and has restarted between that and the recovery, rotates once more. Two later fixes cover [restarts after the recovery](restart-after-recovery-rotates.md) and [keys that moved to the earlier secret](pool-rotation-keeps-earlier-secret.md).
