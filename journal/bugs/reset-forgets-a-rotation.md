# A reset forgot a rotation that followed the last resort

## Symptom

In a promise check, the administrators repeated a lost `rotate-pool` at once, and the owners then ran `operator reset`. 30 of 40 operators sent an epoch that the leader refused, every second, with "may precede the latest rotation of the pool". The run had passed: the bug showed only in the logs.

## Cause

The reset cleared the replicas' epoch statuses, since those of the lost branch are void. That included the ones which had arrived during the halt, and replicas repeat a status only once a minute. Meanwhile the operator replaced its lost epoch with a secret that named no rotation.

## Fix

The operator clears the statuses when it learns of the loss, and keeps the later ones at the reset. A certified erasure is still dropped, and waits for the next status.

## Test

`TestRotationThatPrecedesTheResetsNeedsNoRepeatedStatus`. Without the fix, three of four operators stay at epoch 1.
