# "Already in effect" confirmed an action that no operator stored

## Found by

A model that tested restores after an upgrade.

## Symptom

An operator was retired and a tenant revoked at protocol version 3, after the latest recorded backup. At version 5, repeating both commands succeeded. A restore of that backup undid both.

## Cause

The API waited only for the retained records, and operators retain none from before version 4.

## Fix

While no recorded backup covers the selection of version 4, the API finds the latest action with the submitted one's effect. If that lies between the backup and the selection, the response is `REASON_TOO_FEW_OPERATORS`, and names the backup command. No ledger rule has changed.

**Open** for admissions, whose ledger indices are in no table, so that each repetition would read every record of that interval. Authority changes are not checked either.

## Test

`TestRepeatedActionOfVersion3IsConfirmedOnlyOnceARecordedBackupHoldsIt` fails without the fix. `TestKnownIssueRepeatedAdmissionOfVersion3IsConfirmedWithoutABackup` is an expected failure.

## Cost

Until that backup is recorded, such a repetition exits with status 3, and each action reads the actions since the last one with its effect. Clusters that started at version 4 or later are not affected.

## What failed

Refusing every repetition until the backup was rejected. It would include `set-protocol-version`, and actions that the operators do store.
