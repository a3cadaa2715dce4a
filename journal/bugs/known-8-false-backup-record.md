# One key could record a backup that does not exist

## Found by

A model that reviewed the restore.

## Symptom

Any one archivist's or administrator's key could record a backup that nobody stored. Operators then erased the secrets that the real, shorter backups needed.

## Cause

The ledger believed each signer's record alone.

## Fix

From version 5, a record counts alone only if no other key is an archivist's. Otherwise it counts as far as a second current key has recorded one too. So an administrator cannot bypass an archivist, and with two archivists no single key causes an erasure.

**The only archivist, or an administrator of a cluster without one, is still believed.** These were rejected:

| option | reason |
|---|---|
| A proof of storage | The key may read the ledger, so its thief can answer any challenge from the replicas, and keep nothing |
| Two keys in every cluster | A cluster with one archive would never erase, and unerased secrets expose keys |
| The administrators' quorum | It cannot see the archive's disk either, and would have to sign each rotation of each operator |

## Test

`TestErasureNeedsASecondKeysBackupWhileAnotherArchivistExists` and `TestRevokedArchivistNeitherConfirmsNorBlocksABackup` fail without the fix. `TestArchiveThatWaitsForASecondOneIsRecordedOnce` covers the archive. `TestOneKeysBackupCountsOnlyWithoutAnotherArchivist` shows the limit. With witnesses, a false record loses nothing within their coverage (`TestFalseBackupLosesNoKeyWithinTheWitnessesCoverage`). Beyond it, no copy of the reshare exists, so no rule could restore it (`TestFalseBackupBeyondTheCoverageLeavesOnlyTheExport`).

## Cost

A ledger rule of version 5, and one row per signer. While one of two archivists has stopped or uses `--no-record`, erasures wait until it is revoked or an administrator records a backup too.
