# The final erasure of an operator without an epoch waited for no backup

## Found by

Seed 431650 of the simulation, at 32231fdf. An [earlier review](simulation-rejects-final-erasure.md#what-failed) had predicted it.

## Symptom

"operator-new-10 erased the secret of epoch 1, which the ledger has not retired."

## Cause

Only the branch that a last resort lost had registered the operator's epoch. The recovered ledger retired the operator, found no epoch to back up, and recorded the final erasure at once. A second last resort from a better backup could have needed that secret.

## Fix

From protocol version 7, that erasure needs a recorded backup that contains the latest recovery. No lost branch extends such a backup.

The simulation's check accepts exactly that proof too. It still reports the seed's order, in which the erasure's record precedes the backup.

## Test

`TestFinalErasureWithoutAnEpochNeedsABackupOfTheRecovery` fails without the fix.

## Cost

After a recovery, an operator that is removed before its first epoch keeps its key file until the next recorded backup.
