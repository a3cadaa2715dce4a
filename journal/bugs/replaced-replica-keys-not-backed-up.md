# The manual never renewed the backup of a replaced replica key

## Found by

A model that followed the manual for backups, key replacements and a disaster, with real processes.

## Symptom

All five replica keys were replaced, and then all five machines were lost. The offline copies held only the replaced keys, so neither `referee recover` nor `replace-node-key` reached a replica. With fewer replacements, the recovery needed steps that no page described.

## Cause

Only the first deployment asked for an offline copy. The procedure for a replacement did not, and `referee new-key` said to keep the file on its machine.

## Fix

The procedure copies the key before it takes effect, and `new-key` says so. The changelog asks existing clusters to renew their copies. The manual describes the replacement of a lost key during a recovery, and the error of `referee recover` names it.

A recovery still needs one of the five current keys, since no node or client trusts another. Without any, administrators would have to write a signed change into the replicas' `.authority` files, for which no command exists.

## Test

`TestRecoveryReplacesALostReplicaKeyAndAsksForItsBackup` fails without the instruction, and runs the replacement during a recovery. `TestRecoveryReachesAReplicaAfterAllCurrentKeysAreLost` is the expected failure for the loss of all five keys.

## Cost

One more step per replacement.
