# A ledger export that had lost its recovery data verified

## Found by

A model that read the export's format.

## Symptom

A copy of `ledger export --recovery-data` that was cut at a line's end after the entries passed `keyforge-verify ledger`. A cheated member learned of the loss only when `share recover` needed that data, perhaps after the referee was gone.

## Cause

Recovery data is optional, and nothing in the file said that it follows, or where it ends.

## Fix

From version 5, the first line announces it, and the last line counts it. Earlier checkers refuse both, so a cluster at version 4 keeps the old format and the fault. The count guards against accidents, and not against a replica that omits data.

## Test

`TestExportWithRecoveryDataIsRefusedIfItLacksALine` and `TestExportKeepsItsEarlierFormatBeforeVersion5`.

## Cost

One field and one line in the file.
