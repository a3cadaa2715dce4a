# An export omitted recovery data that a member needed

## Found by

A model, on real processes.

## Symptom

A key was reshared while `ledger export --recovery-data` ran. The export and the checker succeeded, but the victim of an invalid share could not derive its share from the file. A backup file had the same gap if a later backup was recorded while it was written.

## Cause

Both read the live store, from which the reshare had released the data. The checker verified only the lines that were present.

## Fix

Both read a snapshot. It is taken after the checkpoint is certified, so it can already be past a release, and the export also reads the rows that replicas keep for archives. If a backup record has deleted those before the snapshot, the copy is refused before its first byte. A replay now lists the keys whose data is not released, and the checker requires each of them.

Reading only the kept rows, without a snapshot, was rejected: an export that outlasts the interval between recorded backups would never succeed during a repair.

## Test

`internal/spec/export/recovery_test.go`. The test of stored ledgers now removes the new rows of a replay's scratch store before it compares the unchanged digests, after checking them against the stored recovery data.

## Cost

The store keeps overwritten rows while a copy runs. The checker holds one index per line of recovery data in memory.
