# Restoring the key file from memory leaked secrets

## Found by

A model that tested [the fix for damaged key files](older-key-file-discards-epoch-secret.md), with the scripts `unmounted-volume-receives-plaintext-secrets` and `second-copy-writes-erased-secret-back`. No release had the bug.

## Symptom

- While the key file's volume was unmounted, the daemon wrote its secrets to the file system below the mount point. The volume then hid that copy from every erasure.
- Two copies of an operator shared a key file, and one had no network. That one wrote an erased secret back every 5 s.

## Cause

The host check took every absent file or epoch for damage. An unmounted volume and another process's erasure look the same.

## Fix

A daemon never creates a key file. It warns, and fills an empty file that the owner has created.

The check writes secrets only into a file that no erasure explains: one that does not decode, or whose latest epoch is below the latest in memory. It reports any other file that lacks an epoch, also one without epochs, which a retired operator leaves. It decides that under the file's lock.

The daemon's own rotations, erasures and reloads still start from both the file and memory, so they discard no secret. A lagging second copy can thus write an erased secret back with such an update. The first copy erases it again at its next check, and no check undoes that.

Rejected: a check that never writes. A reboot would lose the secret in the two cases that are certainly damage, and the owner would need a new command to save it.

## Test

`TestMissingKeyFileIsReportedAndNotCreated` and `TestCheckDoesNotRestoreEpochsThatASecondCopyMayHaveErased` fail without the fix. The first replaces the cases of a missing file in `TestSecretsInMemorySurviveEachDefectOfTheKeyFile`.

## Cost

If the file is deleted, or replaced by the copy from before the first run, the owner must follow the warning before the daemon stops. Otherwise it needs its backup. Of two copies with one key file, the one that erases later warns until then.
