# No backup was recorded after an admission

## Found by

A model that tested the recovery.

## Symptom

With 19 admitted operators and 11 of the first 31 stopped, every revocation and enrollment exited with 3, although 39 of 50 operators ran. The advised `referee backup` recorded nothing.

## Cause

A confirmation needs the quorum of each pool since the latest recorded backup, but an admission did not make the ledger ask for one.

## Fix

`View.NeedsBackup` is also true while a retained admission lies beyond the recorded size. It shares `CountRetainedAdmissions` with the confirmation. No ledger rule changes, so an upgraded archivist also helps at version 4.

## Test

`TestAdmissionNeedsARecordedBackup` in `internal/replica/referee/inventory`.

## Cost

A backup record after admissions, after which a recovery from an older copy needs `--accept-erased-secrets`. Once the pool has grown, a following archive reads the retained records since the latest recorded backup every second. Not measured.
