# `verify-backup --genesis` refused every new backup

## Symptom

The manual of 0.4.0 verifies an archive with the genesis alone. After the upgrade, that command exited with status 2 and asked for a replica's key file or a profile.

## Cause

Encryption was added for [object storage](../object-storage.md), and applied to directories and backup files too. The tests of the command passed because `$KEYFORGE_PROFILE` named an administrator, through whom it fetched the key.

## Options

| option | outcome |
|---|---|
| Check only the frames' hashes without a key | Rejected. Status 0 would no longer mean that the backup restores |
| Encrypt only the owners in a directory | Rejected. Without the key, the command could not check the owners, or notice a wrong key |
| Search for a key file or a profile | Rejected. The verifying machine need not have one |
| **Encrypt a bucket always, and anything else with `--encrypt`** | Chosen. The released commands write what they wrote before, and so do reveal vault IDs to a reader of the files, as in 0.4.0 |

The API's `BackUpReferee` had the same fault, and streams plaintext again. A directory whose last file is encrypted stays encrypted, so a forgotten flag or a copy from a bucket adds no plaintext. A following archive no longer restarts itself when the cluster selects protocol version 6, and the test of that restart is gone with it.

## Tests

`backup-encryption.txtar` runs the command without a profile, and fails without the fix. `TestDirectoryKeepsTheEncryptionOfItsLastFile` covers the writer, and `downloadLedger` in `e2e` reads the API's file without a key.
