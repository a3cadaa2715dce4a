# A partial archive lacked a key's recovery data

## Found by

A model's simulation run. Another model reproduced it with real processes.

## Symptom

An archive was killed during its catch-up, and then restored. A member whom a dealer had cheated had no share of a disputed key.

## Cause

The replicas deleted recovery data at its release, here at the key's reshare. An archive that copied the key afterwards, and ended before the reshare, held neither.

## Fix

From version 5, a release moves the data to a table that only archives and rebuilding replicas read. A recorded backup that contains the release deletes it. A recovery refuses any shorter archive.

Storing no page until the archive reaches the release was rejected: an interrupted catch-up would lose every key after it to save one share. Data that was released before version 5 no longer exists.

## Test

`TestArchiveGetsReleasedRecoveryDataUntilABackupCoversTheRelease` fails without the fix. `TestArchiveLacksRecoveryDataOnlyIfItWasReleasedBeforeVersion5` shows the limit. A recovery without loss refuses such an archive, because it ends before version 6.

## Cost

Until the next recorded backup, a disputed session keeps its full size on each replica: up to about 100 KB for a reshare. The ledger's count of stored bytes omits the kept rows.
