# A recovery reopened a vault that was closed just before the selection of version 5

## Found by

A model that tested the restore after an upgrade.

## Symptom

A closing completed, version 5 was selected, and the tenant's certificate or two replicas' keys were replaced. After a recovery from an earlier backup, the vault was open and its closing listed.

## Cause

Only version 5 accepts a returned closing, and rejected records were retried after all others. By then its certificate was revoked, or its signers replaced.

## Fix

Rejected records are retried right after the selection. The selection also makes an archive [record a backup](closing-backup-is-not-recorded.md) that covers earlier closings.

A replacement between the closing and the selection still prevents the reinstatement, as [version 4](known-5-closed-vault-reopens.md) does.

## Test

`TestClosingFromBeforeVersion5IsReinstatedBeforeALaterRevocation` fails without the fix.

## Cost

One more proposal for each record that was rejected before the selection.
