# A second recovery reopened an erased vault

## Found by

A model that tested repeated recoveries.

## Symptom

A recovery from an outdated backup had [reinstated the closing](erased-vault-reopens.md) of a vault without shares. After a recorded backup and a second recovery from the outdated one, the vault was open.

## Cause

The first recovery commits the closing again. Holders deleted that copy after the next backup, and did not keep it as an erased closing, because they had no share. The remaining copy belonged to the abandoned branch, so it was proposed after the first recovery's record, which voids it.

## Fix

A holder marks each key whose closing it keeps, and then keeps every verified copy of that closing. It stores the copy before it deletes the ordinary one. No ledger rule has changed.

## Test

`TestReinstatedErasedClosingOutlastsLaterBackups` fails without the fix.

## Cost

One short row on each holder for each erased key, and about 1 KB more after each recovery that reinstates the closing.

## What failed

The test first passed without the fix. With ten seconds after the backup, the simulated holders stored the new copy in a later sweep.
