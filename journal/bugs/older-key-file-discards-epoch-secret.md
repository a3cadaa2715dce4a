# A daemon discarded the only copy of an epoch secret

## Found by

A model that tested the operators' life cycle, with the scripts `older-key-file-discards-epoch-secret` and `damaged-key-file-is-not-reported`.

## Symptom

A key file was truncated, or replaced by an older copy, under its running daemon. Nothing warned. At the next rotation the daemon either exited, or adopted the older file and dropped the registered epoch's secret. With 11 such operators, no key signed.

## Cause

Each update replaced the secrets in memory by those of the file, and stopped the daemon if it could not read that. The host check wrote the file once, without decoding it, and never looked again.

## Fix

`identity.KeyFileGuard` holds the secrets of the last write. Every write starts from the union of those and the file's, so only an erasure removes one. No error of that write stops the daemon any more.

The host check compares the file with memory every 5 s, and once more when an operator stops. An operator restores a damaged, missing or older file at once, because a warning alone would lose the secret at the next reboot. It then reloads the file, so that it erases a secret again that an older copy has brought back. Replicas and coordinators, whose secrets never change while they run, only report a difference.

- A file with another signing key, another secret for the same epoch, or a data key that does not unwrap is reported and not overwritten. It may be the only copy of something else.
- A missing file is written again only while the daemon holds an epoch, so a retired operator's owner can destroy it.
- A file that lacks only earlier epochs is restored without a warning, because a second process with the same file erases them a moment earlier.

The first version also created a missing file, and restored every epoch at each check. That [leaked secrets](restored-key-file-leaks-secrets.md), and the last two points no longer hold.

## Test

`TestSecretsInMemorySurviveEachDefectOfTheKeyFile`, `TestKeyFileWithOtherSecretsIsNeitherAdoptedNorOverwritten`, `TestErasedSecretsAndDestroyedKeyFileAreNotRestored` and `TestOtherRolesReportADamagedKeyFileUntilItIsRestored` fail with the earlier check and update. `TestCheckNamesEachShortageUntilItEnds` now uses a valid key file, since other bytes count as damage.

## Cost

Each node reads its key file every 5 s. The unwrap command runs only if the bytes have changed. Moving an operator's key file while its daemon runs leaves a second copy, with a warning. A daemon that is killed within 5 s of the damage still needs its backup.
