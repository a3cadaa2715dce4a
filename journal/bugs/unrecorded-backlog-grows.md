# Data that waits for a recorded backup grew without limit

## Found by

A model that read the fix for released recovery data.

## Symptom

A cluster without rotations recorded no backup, so replicas kept all released recovery data, up to about 100 KB a session. Operators would have kept every closing.

## Cause

An archive recorded itself only for an erasure, a retirement, an admission or version 4.

## Fix

It also does after 256 releases, 1,024 retained records, or a verdict.

## Test

`TestDataThatWaitsForABackupCausesOneWithoutARotation` in `internal/replica/archive` fails without the fix.

## Cost

Each record reads the archive again, and older copies then need `--accept-erased-secrets`. A cluster without any archive still keeps the data.
