# The manual never renewed the backup of a replaced replica key

## Found by

A model that followed the manual for backups, key replacements and a disaster, with real processes.

## Symptom

All five replica keys were replaced, and then all five machines were lost. The offline copies held only the replaced keys, so neither `referee recover` nor `replace-node-key` reached a replica. With fewer replacements, the recovery needed steps that no page described.

## Cause

Only the first deployment asked for an offline copy. The procedure for a replacement did not, and `referee new-key` said to keep the file on its machine.

## Fix

The procedure copies the key before it takes effect, and `new-key` says so. The changelog asks existing clusters to renew their copies. The manual describes the replacement of a lost key during a recovery, and the error of `referee recover` names it.

If all five current keys are lost, `admin append-change` adds a signed replacement to a copy of an operator's `.authority` file. A replica that starts with that file offers the change in its TLS handshakes, and then accepts the other four replacements. The command extends an operator's file, and not the profile's, so that it refuses the change of an outdated profile before any node sees it.

## Test

`TestRecoveryReplacesALostReplicaKeyAndAsksForItsBackup` fails without the instruction, and runs the replacement during a recovery. `TestRecoveryReachesAReplicaAfterAllCurrentKeysAreLost` replaces all five keys and recovers, which no command could do before.

## Cost

One more step per replacement.
