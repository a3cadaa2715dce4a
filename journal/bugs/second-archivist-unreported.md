# A missing second backup was not reported

## Found by

A model that read the fix for false backup records.

## Symptom

`referee backup --json` said `"recorded":true` for a record that counted for nothing yet. If one of two following archivists stopped, `status` showed no problem, although no backup could count any more.

## Cause

The field reported the signer's own record. The monitor kept only the longest archive's report.

## Fix

The field is true only if the record counts in full. The monitor keeps each caller's last report, and `status` names a current archivist whose report has expired, which raises `KeyforgeProblemPersists`. A restarted replica forgets it, because it cannot tell a stopped archivist from one that runs periodically.

## Test

`TestBackupIsReportedAsRecordedOnlyOnceItCounts` in `internal/testbed/e2e`, which fails without its fix, and `TestStoppedArchivistOutOfTwoIsAProblemUntilItIsRevoked` in `internal/replica/referee/erasure`.

## Cost

None.
